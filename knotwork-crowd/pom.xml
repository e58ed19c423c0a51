<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.knotwork</groupId>
    <artifactId>knotwork</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>knotwork-crowd</artifactId>
  <description>Many real workers in one process, to rehearse a large cluster on one machine.</description>

  <dependencies>
    <dependency>
      <groupId>dev.knotwork</groupId>
      <artifactId>knotwork-worker</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.knotwork</groupId>
      <artifactId>knotwork-net</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
