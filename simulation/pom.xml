<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.lattice</groupId>
    <artifactId>lattice-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>lattice-simulation</artifactId>

  <dependencies>
    <dependency>
      <groupId>dev.lattice</groupId>
      <artifactId>lattice-testkit</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.lattice</groupId>
      <artifactId>lattice-sequencer</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.lattice</groupId>
      <artifactId>lattice-coordination</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.lattice</groupId>
      <artifactId>lattice-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.lattice</groupId>
      <artifactId>lattice-client</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.2</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>shade</goal>
            </goals>
            <configuration>
              <outputFile>${project.build.directory}/simulation.jar</outputFile>
              <createDependencyReducedPom>false</createDependencyReducedPom>
              <!-- The state machines use none of the adapters' libraries. -->
              <artifactSet>
                <excludes>
                  <exclude>io.netty:*</exclude>
                  <exclude>org.apache.zookeeper:*</exclude>
                  <exclude>org.rocksdb:*</exclude>
                  <exclude>org.xerial.snappy:*</exclude>
                </excludes>
              </artifactSet>
              <transformers>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ManifestResourceTransformer">
                  <mainClass>dev.lattice.simulation.SimulateCommand</mainClass>
                </transformer>
              </transformers>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
