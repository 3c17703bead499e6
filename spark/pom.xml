<?xml version="1.0" encoding="UTF-8"?>
<!-- The Spark plug-in. `cargo xtask spark` builds it once for each profile, with the binary inside. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>tidewater</groupId>
  <artifactId>tidewater-spark</artifactId>
  <version>${revision}</version>
  <name>Tidewater for Spark</name>

  <properties>
    <revision>0.0.0-SNAPSHOT</revision>
    <!-- The folder of the `tidewater` binary that goes into the jar. -->
    <binary.folder>${project.basedir}/../target/release</binary.folder>
    <iceberg.version>1.12.0</iceberg.version>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-sql_2.13</artifactId>
      <version>${spark.version}</version>
      <scope>provided</scope>
    </dependency>
    <!-- Only Iceberg's own API is used, which is the same in its runtime for any version of Spark. -->
    <dependency>
      <groupId>org.apache.iceberg</groupId>
      <artifactId>iceberg-spark-runtime-4.1_2.13</artifactId>
      <version>${iceberg.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <profiles>
    <profile>
      <id>spark-4.1</id>
      <properties>
        <spark.line>4.1</spark.line>
        <spark.version>4.1.4</spark.version>
        <scala.version>2.13.17</scala.version>
      </properties>
    </profile>
    <profile>
      <id>spark-4.3</id>
      <activation>
        <activeByDefault>true</activeByDefault>
      </activation>
      <properties>
        <spark.line>4.3</spark.line>
        <spark.version>4.3.0</spark.version>
        <scala.version>2.13.18</scala.version>
      </properties>
    </profile>
  </profiles>

  <build>
    <directory>${project.basedir}/../target/spark/${spark.line}</directory>
    <finalName>tidewater-spark-${spark.line}_2.13-${project.version}</finalName>
    <resources>
      <resource>
        <directory>${binary.folder}</directory>
        <includes>
          <include>tidewater</include>
        </includes>
        <targetPath>tidewater/bin</targetPath>
      </resource>
    </resources>
    <plugins>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <version>3.3.1</version>
        <configuration>
          <overwrite>true</overwrite>
        </configuration>
      </plugin>
      <plugin>
        <groupId>net.alchim31.maven</groupId>
        <artifactId>scala-maven-plugin</artifactId>
        <version>4.10.0</version>
        <executions>
          <execution>
            <goals>
              <goal>compile</goal>
            </goals>
          </execution>
        </executions>
        <configuration>
          <scalaVersion>${scala.version}</scalaVersion>
          <args>
            <arg>-release:17</arg>
            <arg>-deprecation</arg>
            <arg>-feature</arg>
            <arg>-Wunused:imports,privates,locals</arg>
          </args>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
