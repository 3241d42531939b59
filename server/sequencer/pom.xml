<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kestrel</groupId>
    <artifactId>kestrel</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>kestrel-sequencer</artifactId>
  <description>Decides the order of appends. No I/O, threads or clock of its own.</description>

  <properties>
    <mutate.skip>false</mutate.skip>
    <mutate.classes>io.kestrel.sequencer.*</mutate.classes>
    <mutate.tests>io.kestrel.sequencer.*</mutate.tests>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.kestrel</groupId>
      <artifactId>kestrel-model</artifactId>
    </dependency>
    <dependency>
      <groupId>io.kestrel</groupId>
      <artifactId>kestrel-protocol</artifactId>
    </dependency>
  </dependencies>
</project>
