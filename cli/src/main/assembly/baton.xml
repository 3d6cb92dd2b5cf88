<?xml version="1.0" encoding="UTF-8"?>
<!-- A runnable Baton, as target/baton. The launcher, the tarball and the end-to-end tests all use it. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>baton</id>
  <formats>
    <format>dir</format>
  </formats>
  <includeBaseDirectory>false</includeBaseDirectory>
  <files>
    <file>
      <source>src/main/sh/baton</source>
      <outputDirectory>bin</outputDirectory>
      <fileMode>0755</fileMode>
    </file>
    <file>
      <source>../scripts/find-jdk</source>
      <outputDirectory>libexec</outputDirectory>
      <fileMode>0755</fileMode>
    </file>
  </files>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
    </dependencySet>
  </dependencySets>
</assembly>
