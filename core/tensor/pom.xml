<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.weft</groupId>
    <artifactId>weft</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>weft-tensor</artifactId>
  <description>Matrices, deterministic kernels and counter-based random numbers</description>

  <build>
    <plugins>
      <plugin>
        <!-- oneDNN is unpacked once, beside the classes and the jar, where OneDnn looks for it. -->
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>onednn</id>
            <phase>generate-resources</phase>
            <goals>
              <goal>unpack</goal>
            </goals>
            <configuration>
              <artifactItems>
                <artifactItem>
                  <groupId>org.bytedeco</groupId>
                  <artifactId>dnnl</artifactId>
                  <version>3.13-1.5.14</version>
                  <classifier>linux-x86_64</classifier>
                  <includes>**/libdnnl.so.3,**/libgomp.so.1</includes>
                  <outputDirectory>${project.build.directory}/onednn</outputDirectory>
                  <fileMappers>
                    <org.codehaus.plexus.components.io.filemappers.FlattenFileMapper/>
                  </fileMappers>
                </artifactItem>
              </artifactItems>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
  <dependencies>
    <dependency>
      <groupId>dev.weft</groupId>
      <artifactId>weft-known-bugs</artifactId>
    </dependency>
  </dependencies>
</project>
