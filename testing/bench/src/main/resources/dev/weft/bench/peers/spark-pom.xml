<?xml version="1.0" encoding="UTF-8"?>
<!-- Only names the libraries that SparkPeer.java needs. It is no part of Weft's build. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.weft</groupId>
  <artifactId>spark-peer</artifactId>
  <version>1</version>
  <dependencies>
    <!-- Maven would otherwise pick an older Scala than Spark was built with. -->
    <dependency>
      <groupId>org.scala-lang</groupId>
      <artifactId>scala-library</artifactId>
      <version>2.13.18</version>
    </dependency>
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-mllib_2.13</artifactId>
      <version>4.3.0</version>
    </dependency>
  </dependencies>
</project>
