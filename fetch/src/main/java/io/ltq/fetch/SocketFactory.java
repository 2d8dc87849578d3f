package io.ltq.fetch;

import io.netty.channel.Channel;
import io.netty.channel.ServerChannel;

/** Creates TCP sockets. Event loops that do not run on the operating system's network implement it; see {@link Transports}. */
public interface SocketFactory {
    Channel createSocket();

    ServerChannel createServerSocket();
}
