<configuration>
  <appender name="stdout" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%logger{0}: %msg%n%ex{1}</pattern>
    </encoder>
  </appender>
  <logger name="io.micrometer" level="OFF"/>
  <!-- Injected faults make every node log errors. The replay of a single seed raises the level. -->
  <root level="OFF">
    <appender-ref ref="stdout"/>
  </root>
</configuration>
