<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.knotwork</groupId>
    <artifactId>knotwork</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>knotwork-coordinator</artifactId>
  <description>Shards and the control group.</description>

  <dependencies>
    <dependency>
      <groupId>dev.knotwork</groupId>
      <artifactId>knotwork-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.knotwork</groupId>
      <artifactId>knotwork-store</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.knotwork</groupId>
      <artifactId>knotwork-replication</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.knotwork</groupId>
      <artifactId>knotwork-net</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.knotwork</groupId>
      <artifactId>knotwork-hub</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>
</project>
