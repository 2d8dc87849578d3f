<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.ltq</groupId>
    <artifactId>ltq-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>ltq-bench</artifactId>
  <description>Load generator and promise checker</description>

  <dependencies>
    <dependency>
      <groupId>io.ltq</groupId>
      <artifactId>ltq-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.ltq</groupId>
      <artifactId>ltq-simulator</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.jena</groupId>
      <artifactId>jena-arq</artifactId>
    </dependency>
  </dependencies>
</project>
