<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.lattice</groupId>
    <artifactId>lattice-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>lattice-history</artifactId>

  <dependencies>
    <dependency>
      <groupId>dev.lattice</groupId>
      <artifactId>lattice-store</artifactId>
    </dependency>
    <dependency>
      <groupId>io.github.java-diff-utils</groupId>
      <artifactId>java-diff-utils</artifactId>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.lattice</groupId>
      <artifactId>lattice-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
