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

  <artifactId>kestrel-index</artifactId>
  <description>Postings and idempotency keys, derived from the log.</description>

  <dependencies>
    <dependency>
      <groupId>io.kestrel</groupId>
      <artifactId>kestrel-model</artifactId>
    </dependency>
    <dependency>
      <groupId>io.kestrel</groupId>
      <artifactId>kestrel-log</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
    </dependency>
    <dependency>
      <groupId>at.yawk.lz4</groupId>
      <artifactId>lz4-java</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.kestrel</groupId>
      <artifactId>kestrel-disks</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
