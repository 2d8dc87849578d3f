<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.ltq</groupId>
    <artifactId>ltq-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>ltq-system-tests</artifactId>
  <description>Tests of the packaged product and of the module boundaries</description>

  <dependencies>
    <dependency>
      <groupId>io.ltq</groupId>
      <artifactId>ltq-cli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.ltq</groupId>
      <artifactId>ltq-cluster</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.ltq</groupId>
      <artifactId>ltq-fetch</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.ltq</groupId>
      <artifactId>ltq-server</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-pkitesting</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- A cluster under load needs about ten cores to itself. -->
          <forkCount>0.1C</forkCount>
          <reuseForks>false</reuseForks>
        </configuration>
        <executions>
          <!-- The tests run bin/ltq, whose libraries exist only after the package phase. -->
          <execution>
            <id>default-test</id>
            <phase>integration-test</phase>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
