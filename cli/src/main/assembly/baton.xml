<?xml version="1.0" encoding="UTF-8"?>
<!-- A runnable Baton, as target/baton. The launcher, the tarball and the end-to-end tests all use it. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>baton</id>
  <formats>
    <format>dir</format>
  </formats>
  <includeBaseDirectory>false</includeBaseDirectory>
  <files>
    <!-- The jars that the launcher names have no version, so that a later build replaces them. -->
    <file>
      <source>${project.build.directory}/${project.build.finalName}.jar</source>
      <outputDirectory>lib</outputDirectory>
      <destName>baton-cli.jar</destName>
    </file>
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
    <file>
      <source>../tools/bench/src/main/resources/dev/baton/bench/run/jvm.options</source>
      <outputDirectory>bench</outputDirectory>
    </file>
  </files>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
      <excludes>
        <exclude>dev.baton:baton-bench</exclude>
        <exclude>*:jackson-datatype-jsr310</exclude>
      </excludes>
    </dependencySet>
    <!-- Kept off a node's class path. -->
    <dependencySet>
      <outputDirectory>bench</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
      <outputFileNameMapping>${artifact.artifactId}.jar</outputFileNameMapping>
      <includes>
        <include>dev.baton:baton-bench</include>
        <include>*:jackson-datatype-jsr310</include>
      </includes>
    </dependencySet>
  </dependencySets>
</assembly>
