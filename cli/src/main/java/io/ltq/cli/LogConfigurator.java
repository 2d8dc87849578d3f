package io.ltq.cli;

import ch.qos.logback.classic.ClassicConstants;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.util.OptionHelper;

/**
 * Sends logs to standard error, unless {@code -Dlogback.configurationFile} is set. {@code LTQ_LOG_LEVEL} sets the level
 * of ltq's own loggers. An XML configuration would delay every start; see journal/first-query.md.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
    @Override
    public ExecutionStatus configure(LoggerContext loggers) {
        if (System.getProperty(ClassicConstants.CONFIG_FILE_PROPERTY) != null) {
            return ExecutionStatus.INVOKE_NEXT_IF_ANY;
        }
        setLevels(loggers);
        loggers.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(createAppender(loggers));
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    private static void setLevels(LoggerContext loggers) {
        String levelName = OptionHelper.propertyLookup("LTQ_LOG_LEVEL", loggers, null);
        loggers.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
        loggers.getLogger("io.ltq").setLevel(Level.toLevel(levelName, Level.INFO));
        loggers.getLogger("org.apache.jena").setLevel(Level.ERROR);
        loggers.getLogger("org.apache.zookeeper").setLevel(Level.ERROR);
        // Logs an error for an expired session, which the node replaces by itself.
        loggers.getLogger("org.apache.zookeeper.ClientCnxnSocketNetty").setLevel(Level.OFF);
        // BookKeeper logs an error per entry for a dead bookie; io.ltq.cluster.log reports each fault once.
        loggers.getLogger("org.apache.bookkeeper").setLevel(Level.OFF);
        loggers.getLogger("org.apache.bookkeeper.bookie.BookieCriticalThread").setLevel(Level.ERROR);
        // Curator logs two stack traces per operation that finds no coordinator; its callers report the outage.
        loggers.getLogger("org.apache.curator.framework.imps.CuratorFrameworkImpl")
                .setLevel(Level.OFF);
        // Vert.x logs an error for every connection that a client or a crashed peer resets.
        loggers.getLogger("io.vertx.core.net.impl.ConnectionBase").setLevel(Level.OFF);
    }

    private static ConsoleAppender<ILoggingEvent> createAppender(LoggerContext loggers) {
        LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
        encoder.setContext(loggers);
        encoder.setLayout(new LogfmtLayout());
        encoder.start();
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(loggers);
        appender.setTarget("System.err");
        appender.setEncoder(encoder);
        appender.start();
        return appender;
    }
}
