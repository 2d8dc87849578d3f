package io.ltq.system.interop;

import io.ltq.system.fixture.Conditions;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** An nginx process with default limits, which serves TLS for {@code localhost} on one loopback port. */
final class Nginx implements AutoCloseable {
    enum Protocol {
        HTTP_1("HTTP/1.1", ""),
        HTTP_2("HTTP/2.0", "http2");

        final String logName;
        private final String listenOption;

        Protocol(String logName, String listenOption) {
            this.logName = logName;
            this.listenOption = listenOption;
        }
    }

    private final Path directory;
    private final Process process;

    /** {@code directives} are those of the server block. */
    Nginx(Path directory, int port, X509Bundle identity, Protocol protocol, String directives) throws IOException {
        this.directory = Files.createDirectories(directory);
        Files.writeString(
                directory.resolve("identity.pem"), identity.getCertificatePathPEM() + identity.getPrivateKeyPEM());
        Files.writeString(directory.resolve("nginx.conf"), """
                daemon off;
                master_process off;
                pid nginx.pid;
                error_log stderr;
                events {}
                http {
                  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
                  log_format protocol '$server_protocol $http_user_agent';
                  access_log access.log protocol;
                  server {
                    listen 127.0.0.1:%d ssl %s;
                    ssl_certificate identity.pem;
                    ssl_certificate_key identity.pem;
                    %s
                  }
                }
                """.formatted(port, protocol.listenOption, directives));
        Path logFile = directory.resolve("error.log");
        // Debian installs it outside the search path of ordinary users.
        process = new ProcessBuilder("sh", "-c", "PATH=$PATH:/usr/sbin exec nginx -e stderr -p \"$PWD\" -c nginx.conf")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        Conditions.waitUntil("nginx listens", () -> !process.isAlive() || isListening(port));
        if (!process.isAlive()) {
            throw new IOException("nginx has exited:\n" + Files.readString(logFile));
        }
    }

    /** Returns the protocol of each request that ltq has made. */
    List<String> listProtocols() throws IOException {
        return Files.readAllLines(directory.resolve("access.log")).stream()
                .filter(line -> line.endsWith(" ltq"))
                .map(line -> line.split(" ", 2)[0])
                .toList();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private static boolean isListening(int port) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return socket.isConnected();
        } catch (ConnectException e) {
            return false;
        }
    }
}
