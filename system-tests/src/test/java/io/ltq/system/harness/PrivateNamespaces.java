package io.ltq.system.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ltq.system.fixture.Commands;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Runs each test method in a JVM of its own inside new user, network and mount namespaces, so that its interfaces,
 * firewall rules and mounts never touch the machine's. The method's only parameter is a {@code @TempDir}.
 */
public final class PrivateNamespaces implements InvocationInterceptor {
    private static final List<String> UNSHARE = List.of("unshare", "--user", "--map-root-user", "--net", "--mount");
    private static final String PARENT_NAMESPACE_PROPERTY = "ltq.parentNetworkNamespace";

    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        invocation.skip();
        String probe =
                "ip link add bridge0 type bridge && ip link add veth9 type veth && nft add table ip probe && mount -t tmpfs tmpfs /run";
        assumeTrue(
                Commands.canRunCommand(Stream.concat(UNSHARE.stream(), Stream.of("sh", "-c", probe))
                        .toArray(String[]::new)),
                "this test needs Linux user namespaces and the packages iproute2 and nftables");
        Path directory = (Path) call.getArguments().get(0);
        Path logFile = directory.resolve("test.log");
        Process process = new ProcessBuilder(createCommand(call.getExecutable(), directory))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            int exitCode = process.waitFor();
            assertThat(exitCode)
                    .withFailMessage("%s", Files.readString(logFile))
                    .isZero();
            System.out.print(Files.readString(logFile));
        } finally {
            process.destroy();
        }
    }

    private static List<String> createCommand(Method method, Path directory) throws IOException {
        List<String> command = new ArrayList<>(UNSHARE);
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-cp",
                System.getProperty("java.class.path"),
                "-D" + PARENT_NAMESPACE_PROPERTY + "=" + readNetworkNamespace()));
        System.getProperties().stringPropertyNames().stream()
                .filter(name -> name.startsWith("ltq."))
                .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
        command.addAll(List.of(
                PrivateNamespaces.class.getName(),
                method.getDeclaringClass().getName(),
                method.getName(),
                directory.toString()));
        return command;
    }

    /** Throws unless this JVM was started by this extension. */
    static void requirePrivateNetwork() throws IOException {
        String namespace = readNetworkNamespace();
        if (System.getProperty(PARENT_NAMESPACE_PROPERTY, namespace).equals(namespace)) {
            throw new IllegalStateException("the test must be annotated with @ExtendWith(PrivateNamespaces.class)");
        }
    }

    private static String readNetworkNamespace() throws IOException {
        return Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
    }

    /** Runs a test; the arguments are its class, its method and its directory. */
    public static void main(String[] arguments) throws ReflectiveOperationException {
        Class<?> testClass = Class.forName(arguments[0]);
        // Threads that a failed test leaves behind must not keep the JVM alive.
        Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
        ReflectionSupport.invokeMethod(
                testClass.getDeclaredMethod(arguments[1], Path.class),
                ReflectionSupport.newInstance(testClass),
                Path.of(arguments[2]));
        System.exit(0);
    }
}
