package dev.baton.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noFields;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the dependencies that the architecture allows. It is here, where every module is seen. */
class ArchitectureTest {
  private static final JavaClasses BATON =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.baton");

  /** Members of otherwise harmless classes that would make a simulation differ from run to run. */
  private static final Pattern UNREPEATABLE =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(?!arraycopy|lineSeparator)",
              "java\\.lang\\.(Strict)?Math\\.random\\(",
              "java\\.time\\.(\\w+\\.now\\(|(Clock|InstantSource)\\.system)",
              "java\\.util\\.(Date|Random|SplittableRandom)\\.<init>\\(\\)",
              "java\\.util\\.random\\.RandomGenerator\\.(of|getDefault)\\(",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              "java\\.util\\..*\\.(parallel|parallelStream|\\w+Async)\\(",
              "java\\.util\\.UUID\\.randomUUID\\(",
              "org\\.apache\\.kafka\\.common\\.(Uuid\\.randomUuid|utils\\.Time\\.SYSTEM)"));

  private static final Pattern MACHINE =
      Pattern.compile(
          String.join(
              "|",
              "java\\.io\\.(File\\w*|RandomAccessFile|Console)",
              "java\\.net\\.\\w*(Socket|URLConnection)",
              "java\\.lang\\.(Thread|Process|ProcessBuilder|Runtime)",
              "java\\.util\\.Timer",
              "java\\.util\\.concurrent\\.(\\w*Executor\\w*|ForkJoinPool|ThreadLocalRandom)",
              "java\\.security\\.SecureRandom"));

  @ParameterizedTest
  @CsvSource({
    "files,   files",
    "core,    core",
    "control, control|core",
    "storage, storage|core",
    "groups,  groups|core",
    "kafka,   kafka|groups|core",
    "adopt,   adopt|kafka|groups|core|files",
    "server,  server|adopt|kafka|groups|storage|control|core|files",
    "bench,   bench|files",
    "cli,     cli|bench|server|core|files"
  })
  void modulesDependOneWay(String module, String allowed) {
    noClasses()
        .that()
        .resideInAPackage("dev.baton." + module + "..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("dev\\.baton\\.(?!(" + allowed + ")\\.).*")
        .check(BATON);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("dev.baton.(**)").should().beFreeOfCycles().check(BATON);
  }

  @Test
  void onlyTheServerReachesPastTheCoresInterfaces() {
    noClasses()
        .that()
        .resideOutsideOfPackages("dev.baton.core..", "dev.baton.control..", "dev.baton.server..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("dev\\.baton\\.core\\.(?!(api|port|model|proto|codec)\\.).*")
        .check(BATON);
  }

  @Test
  void coreAndGroupsUseNoIoThreadsClockOrUnseededRandomness() {
    deterministic("dev.baton.core..", "dev.baton.control..", "dev.baton.groups..").check(BATON);
  }

  /** A handler is lent the broker only inside a question, which runs on the protocol loop. */
  @Test
  void clientLoopsKeepNothingOfTheProtocolLoops() {
    noFields()
        .that()
        .areDeclaredInClassesThat()
        .resideInAPackage("dev.baton.kafka..")
        .and()
        .areDeclaredInClassesThat()
        .haveNameNotMatching(
            "dev\\.baton\\.kafka\\.(mirror\\..*|Port|ClientInquiries|stranding\\.ArrivalWatch)")
        .should()
        .haveRawType("dev.baton.core.api.Broker")
        .check(BATON);
    noClasses()
        .that()
        .resideInAPackage("dev.baton.kafka..")
        .and()
        .haveNameNotMatching(
            ".*\\.(GroupHandler|Enrolments(\\$Enrolment)?|MarkersApi|KafkaService|ClientInquiries|ClientServices(\\$Shared)?)")
        .should()
        .dependOnClassesThat()
        .haveFullyQualifiedName("dev.baton.groups.GroupApi")
        .check(BATON);
  }

  @Test
  void onlyGroupsAndAdoptUseKafkasServerInternals() {
    noClasses()
        .that()
        .resideOutsideOfPackages("dev.baton.groups..", "dev.baton.adopt..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "org.apache.kafka.coordinator..",
            "org.apache.kafka.server..",
            "org.apache.kafka.timeline..")
        .check(BATON);
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        ReadsTimer.class,
        ReadsClock.class,
        ReadsFile.class,
        StartsThread.class,
        RollsDice.class,
        Shuffles.class,
        MakesId.class
      })
  void theRuleForTheCoreCatches(Class<?> offender) {
    JavaClasses classes = new ClassFileImporter().importClasses(offender);
    assertThat(deterministic("dev.baton.cli").evaluate(classes).hasViolation()).isTrue();
  }

  private static ArchRule deterministic(String... packages) {
    return noClasses()
        .that()
        .resideInAnyPackage(packages)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.nio.file..", "java.nio.channels..", "java.net.http..", "io.netty..")
        .orShould()
        .dependOnClassesThat(
            describe("touch the machine", type -> MACHINE.matcher(type.getName()).matches()))
        .orShould()
        .accessTargetWhere(describe("the result differs between runs", ArchitectureTest::differs));
  }

  private static boolean differs(JavaAccess<?> access) {
    return UNREPEATABLE.matcher(access.getTarget().getFullName()).lookingAt();
  }

  interface ReadsTimer {
    default long offend() {
      return System.nanoTime();
    }
  }

  interface ReadsClock {
    default Instant offend() {
      return Instant.now();
    }
  }

  interface ReadsFile {
    default String offend(Path file) throws IOException {
      return Files.readString(file);
    }
  }

  interface StartsThread {
    default Object offend() {
      return Executors.newSingleThreadExecutor();
    }
  }

  interface RollsDice {
    default Random offend() {
      return new Random();
    }
  }

  interface Shuffles {
    default void offend(List<?> list) {
      Collections.shuffle(list);
    }
  }

  interface MakesId {
    default UUID offend() {
      return UUID.randomUUID();
    }
  }
}
