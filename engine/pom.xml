<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.ltq</groupId>
    <artifactId>ltq-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>ltq-engine</artifactId>
  <description>RDF parsing, reachability rules, incremental SPARQL evaluation and recovery, without I/O</description>

  <dependencies>
    <dependency>
      <groupId>io.ltq</groupId>
      <artifactId>ltq-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.jena</groupId>
      <artifactId>jena-arq</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-lang3</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
    <dependency>
      <groupId>io.ltq</groupId>
      <artifactId>ltq-simulator</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.ltq</groupId>
      <artifactId>ltq-bench</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
