<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.knotwork</groupId>
    <artifactId>knotwork</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>knotwork-cli</artifactId>
  <description>The knotwork command.</description>

  <dependencies>
    <dependency>
      <groupId>dev.knotwork</groupId>
      <artifactId>knotwork-worker</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.knotwork</groupId>
      <artifactId>knotwork-hub</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.knotwork</groupId>
      <artifactId>knotwork-coordinator</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.knotwork</groupId>
      <artifactId>knotwork-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.knotwork</groupId>
      <artifactId>knotwork-stress</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
