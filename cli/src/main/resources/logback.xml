<?xml version="1.0" encoding="UTF-8"?>
<!-- Logs go to standard error as logfmt lines. LTQ_LOG_LEVEL sets the level of ltq's own loggers. -->
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>time=%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX",UTC} level=%level logger=%logger{0} message="%replace(%msg){'[\x22\p{Cc}]',' '}" %kvp%n</pattern>
    </encoder>
  </appender>

  <logger name="io.ltq" level="${LTQ_LOG_LEVEL:-INFO}"/>
  <logger name="org.apache.zookeeper" level="ERROR"/>
  <!-- Logs an error for an expired session, which the node replaces by itself. -->
  <logger name="org.apache.zookeeper.ClientCnxnSocketNetty" level="OFF"/>
  <logger name="org.apache.jena" level="ERROR"/>
  <!-- BookKeeper logs an error per entry for a dead bookie; io.ltq.cluster.log reports each fault once. -->
  <logger name="org.apache.bookkeeper" level="OFF"/>
  <logger name="org.apache.bookkeeper.bookie.BookieCriticalThread" level="ERROR"/>
  <!-- Curator logs two stack traces per operation that finds no coordinator; its callers report the outage. -->
  <logger name="org.apache.curator.framework.imps.CuratorFrameworkImpl" level="OFF"/>
  <!-- Vert.x logs an error for every connection that a client or a crashed peer resets. -->
  <logger name="io.vertx.core.net.impl.ConnectionBase" level="OFF"/>

  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
