// Preloaded into third-party Node programs, which would listen on every interface and may load remote JSON-LD contexts.
const { Server, Socket } = require("node:net");

const listen = Server.prototype.listen;
Server.prototype.listen = function (port, onListening) {
  return listen.call(this, port, "127.0.0.1", onListening);
};

const connect = Socket.prototype.connect;
Socket.prototype.connect = function (...args) {
  const [{ host }] = args.flat();
  if (host !== "localhost" && host !== "127.0.0.1") throw new Error(`expected a loopback host, got ${host}`);
  return connect.apply(this, args);
};
