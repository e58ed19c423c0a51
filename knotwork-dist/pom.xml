<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.knotwork</groupId>
    <artifactId>knotwork</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>knotwork-dist</artifactId>
  <packaging>pom</packaging>
  <description>The distribution archive.</description>

  <properties>
    <maven.build.timestamp.format>yyyyMMdd.HHmmss</maven.build.timestamp.format>
    <!-- The folder under lib. Builds of one version must not share jars, caches of classes or a patched JDK. -->
    <knotwork.build>${project.version}-${maven.build.timestamp}</knotwork.build>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.knotwork</groupId>
      <artifactId>knotwork-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- So that it and the client are built first. They belong in the archive's maven folder, not in lib. -->
    <dependency>
      <groupId>dev.knotwork</groupId>
      <artifactId>knotwork-local</artifactId>
      <version>${project.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>knotwork-${project.version}</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.8.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <descriptors>
                <descriptor>archive.xml</descriptor>
              </descriptors>
              <appendAssemblyId>false</appendAssemblyId>
              <tarLongFileMode>posix</tarLongFileMode>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
