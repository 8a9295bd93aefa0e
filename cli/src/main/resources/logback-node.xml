<configuration>
  <appender name="json" class="ch.qos.logback.core.ConsoleAppender">
    <encoder class="ch.qos.logback.classic.encoder.JsonEncoder">
      <withSequenceNumber>false</withSequenceNumber>
      <withNanoseconds>false</withNanoseconds>
      <withContext>false</withContext>
      <withMDC>false</withMDC>
      <withMessage>false</withMessage>
      <withArguments>false</withArguments>
      <withFormattedMessage>true</withFormattedMessage>
    </encoder>
  </appender>
  <!-- An event loop must not block on a slow log consumer. -->
  <appender name="queue" class="ch.qos.logback.classic.AsyncAppender">
    <queueSize>8192</queueSize>
    <neverBlock>true</neverBlock>
    <appender-ref ref="json"/>
  </appender>
  <appender name="auditLines" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <charset>UTF-8</charset>
      <pattern>%msg%n</pattern>
    </encoder>
  </appender>
  <appender name="auditQueue" class="dev.lattice.cli.node.AuditAppender">
    <queueSize>32768</queueSize>
    <appender-ref ref="auditLines"/>
  </appender>
  <logger name="dev.lattice.audit" level="INFO" additivity="false">
    <appender-ref ref="auditQueue"/>
  </logger>
  <appender name="connectionLosses" class="dev.lattice.cli.node.ConnectionLossAppender"/>
  <logger name="org.apache.zookeeper" level="ERROR" additivity="false">
    <appender-ref ref="connectionLosses"/>
  </logger>
  <!-- Its only error is the refused reconnection of SingleConnectionHostProvider. -->
  <logger name="org.apache.zookeeper.ClientCnxnSocketNIO" level="OFF"/>
  <!-- It would log the defects of users' files, with their links. -->
  <logger name="org.apache.poi" level="OFF"/>
  <root level="${LATTICE_LOG_LEVEL:-INFO}">
    <appender-ref ref="queue"/>
  </root>
</configuration>
