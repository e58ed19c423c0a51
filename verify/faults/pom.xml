<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.knotwork</groupId>
    <artifactId>knotwork</artifactId>
    <version>0.2.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>knotwork-faults</artifactId>
  <description>The fault harness: loads a cluster, breaks its nodes, and checks a record of the calls.</description>

  <dependencies>
    <dependency>
      <groupId>dev.knotwork</groupId>
      <artifactId>knotwork-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <environmentVariables>
            <!-- The short run starts over 20 JVMs, which on a small machine would spend most of it compiling. -->
            <KNOTWORK_JAVA_OPTS>-XX:TieredStopAtLevel=1</KNOTWORK_JAVA_OPTS>
          </environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
