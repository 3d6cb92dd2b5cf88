<?xml version="1.0" encoding="UTF-8"?>
<!-- For every command but node. Libraries log to standard error, so that reports stay clean. -->
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level %logger{0}: %replace(%msg){'\p{Cntrl}', '?'}%n</pattern>
    </encoder>
  </appender>

  <root level="${BATON_LOG_LEVEL:-ERROR}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
