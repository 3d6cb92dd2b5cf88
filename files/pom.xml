<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.baton</groupId>
    <artifactId>baton</artifactId>
    <version>0.12.0</version>
  </parent>
  <artifactId>baton-files</artifactId>
  <description>Reads the files that users write.</description>
</project>
