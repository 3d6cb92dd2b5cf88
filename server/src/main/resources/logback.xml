<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <appender name="stdout" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <!-- A message may hold a user's text, which must not be able to start a line of its own.
           So may an exception, whose lines are therefore all indented. -->
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level %logger{0}: %replace(%msg){'[\p{Cc}\p{Zl}\p{Zp}]', '?'}%n%replace(%replace(%ex){'[\p{Cc}\p{Zl}\p{Zp}&amp;&amp;[^\n\t]]', '?'}){'(?m)^', '    '}%nopex</pattern>
      <charset>UTF-8</charset>
    </encoder>
  </appender>

  <logger name="dev.baton" level="INFO"/>
  <root level="WARN">
    <appender-ref ref="stdout"/>
  </root>
</configuration>
