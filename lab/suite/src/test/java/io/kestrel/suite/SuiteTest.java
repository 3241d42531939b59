package io.kestrel.suite;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a small project with planted faults, since a runner that overlooked one would pass anything. */
@Tag("slow")
@SuppressWarnings("NullAway.Init")
class SuiteTest {
    private static final String CLASS_PATH = System.getProperty("java.class.path");

    @TempDir
    Path root;

    private Duration patience = Duration.ofMinutes(5);
    private boolean passed;

    @BeforeEach
    void makeProject() throws IOException {
        write("pom.xml", "<module>shop</module> <argLine>-Dfrom=pom -XX:TieredStopAtLevel=1</argLine>");
        write("shop/pom.xml", "");
        write("shop/target/test.classpath", CLASS_PATH);
        write("lab/suite/times.txt", "500 900 shop DeletedTest\n");
    }

    @Test
    void itCountsTestsAndGivesTheReasonForEachSkip() throws Exception {
        compile("""
                class SaleTest {
                    @Test void flags() { assertEquals("pom user", System.getProperty("from") + " " + System.getProperty("by")); }
                    @Test void lacksATool() { Assumptions.abort("no browser"); }
                    @Nested class Inner { @Test void nested() {} }
                }
                @Disabled("not today") class OffTest { @Test void a() {} @Test void b() {} }
                abstract class Base { @Test void inherited() {} }
                class OddlyNamed extends Base {}
                class Helper {}""");

        assertThat(run("shop", "-Dby=user"))
                .contains("Skipped SaleTest.lacksATool(): no browser", "Skipped OffTest.b(): not today")
                .endsWith("\n3 passed, 0 failed, 3 skipped\n");
        assertThat(passed).isTrue();
    }

    @Test
    void aFailedClassIsNamedWithItsOutput() throws Exception {
        compile("""
                @Tag("slow") class SaleTest { @Test void twice() { assert false : "sold twice"; } @Test void once() {} }
                class SetUpTest { @BeforeAll static void all() { fail("no cluster"); } @Test void a() {} }
                class TearDownTest { @AfterAll static void all() { fail("a leak"); } @Test void a() {} }""");
        Path log = root.resolve("out/shop-SaleTest.log");

        assertThat(run("shop"))
                .contains(
                        "FAILED shop SaleTest",
                        "The end of " + log,
                        "FAILED shop SetUpTest",
                        "FAILED shop TearDownTest")
                .endsWith("\n2 passed, 3 failed, 0 skipped\n");
        assertThat(log).content().contains("AssertionError: sold twice");
        assertThat(passed).isFalse();
    }

    @Test
    void theLastLinesSayWhereAndWhyEachTestFailedHoweverLongTheMessages() throws Exception {
        compile("""
                class SaleTest {
                    @Test void wordy() { fail("sold twice " + "and again ".repeat(900)); }
                    @Test void alsoWordy() { fail("lost a sale " + "and another ".repeat(900)); }
                    @Test void wrapped() { throw new IllegalStateException("no node", new Error("port in use")); }
                    @RepeatedTest(40) void skipped() { Assumptions.abort("no browser ".repeat(50)); }
                }""");

        String printed = run("shop");

        assertThat(printed.substring(printed.length() - 2500))
                .contains(
                        "FAILED shop SaleTest: wordy() at Planted.java:6: AssertionFailedError: sold twice",
                        "FAILED shop SaleTest: alsoWordy() at Planted.java:7: AssertionFailedError: lost a sale",
                        "wrapped() at Planted.java:8: IllegalStateException: no node, caused by Error: port in use")
                .endsWith("\n0 passed, 3 failed, 40 skipped\n");
    }

    @Test
    void aJvmThatEndsEarlyFailsEveryClassThatItHadLeft() throws Exception {
        compile("""
                class ATest { @Test void exits() { System.exit(0); } }
                class BTest { @Test void neverRuns() {} }""");

        assertThat(run("shop")).contains("FAILED shop ATest", "FAILED shop BTest", "it was not run to its end");
        assertThat(passed).isFalse();
    }

    @Test
    void aJvmThatDiesAfterItsTestsFails() throws Exception {
        compile("""
                class ATest {
                    @Test void a() { Runtime.getRuntime().addShutdownHook(new Thread(() -> Runtime.getRuntime().halt(134))); }
                }""");

        assertThat(run("shop")).contains("its process exited with 134");
        assertThat(passed).isFalse();
    }

    @Test
    void aClassWithNoTestFails() throws Exception {
        compile("class ForgottenTest { void lacksItsAnnotation() {} }");

        assertThat(run("shop")).contains("FAILED shop ForgottenTest", "it ran no test");
        assertThat(passed).isFalse();
    }

    @Test
    void aClassThatCannotBeLoadedFails() throws Exception {
        compile("class ATest { @Test void a() {} }");
        write("shop/target/test-classes/BTest.class", "damaged");

        assertThat(run("shop")).contains("FAILED find-shop", "ClassFormatError");
        assertThat(passed).isFalse();
    }

    @Test
    void aClassThatHangsFailsWithItsThreads() throws Exception {
        patience = Duration.ofSeconds(30);
        compile("class StuckTest { @Test void forEver() throws Exception { Thread.currentThread().join(); } }");

        assertThat(run("shop")).contains("FAILED shop StuckTest", "it hung");
        assertThat(root.resolve("out/shop-StuckTest.log")).content().contains("at StuckTest.forEver");
        assertThat(passed).isFalse();
    }

    @Test
    void quickLeavesOutWhatIsSlow() throws Exception {
        compile("""
                @Tag("slow") class SlowTest { @Test void a() { fail(); } }
                class MixedTest { @Test void quick() {} @Tag("slow") @Test void slow() { fail(); } }""");

        assertThat(run("--quick")).endsWith("\n1 passed, 0 failed, 0 skipped\n");
    }

    @Test
    void namesChooseClassesAndOneThatMatchesNothingFails() throws Exception {
        compile("class SaleTest { @Test void a() {} } class ResaleTest { @Test void a() {} }");

        assertThat(run("Sale*", "SailTest"))
                .contains("No test class or module is called SailTest.")
                .endsWith("\n1 passed, 1 failed, 0 skipped\n");
    }

    @Test
    void anIsolatedClassNeverSharesACoreAndEachJvmHasItsOwnSeals() throws Exception {
        String body = """
                { @Test void a() throws Exception {
                    long began = System.currentTimeMillis();
                    Thread.sleep(2000);
                    Files.writeString(Path.of(getClass().getName()), began + " " + System.currentTimeMillis() + " "
                        + Runtime.getRuntime().availableProcessors() + " " + System.getenv("RUNTIME_DIRECTORY"));
                } }""";
        compile("@Isolated class AloneTest " + body + " class OtherTest " + body);

        assertThat(run("shop")).endsWith("\n2 passed, 0 failed, 0 skipped\n");

        String[] alone = Files.readString(root.resolve("shop/AloneTest")).split(" ", 4);
        String[] other = Files.readString(root.resolve("shop/OtherTest")).split(" ", 4);
        boolean oneAfterTheOther = Long.parseLong(alone[1]) <= Long.parseLong(other[0]);
        int coresOfBoth = Integer.parseInt(alone[2]) + Integer.parseInt(other[2]);
        assertThat(oneAfterTheOther || coresOfBoth <= Runtime.getRuntime().availableProcessors())
                .isTrue();
        assertThat(alone[3]).startsWith(root.resolve("seals").toString()).isNotEqualTo(other[3]);
    }

    private void compile(String classes) throws IOException {
        Path source = write("Planted.java", """
                import static org.junit.jupiter.api.Assertions.*;
                import java.nio.file.*;
                import org.junit.jupiter.api.*;
                import org.junit.jupiter.api.parallel.Isolated;
                """ + classes);
        String into = root.resolve("shop/target/test-classes").toString();
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-cp", CLASS_PATH, "-d", into, source.toString()))
                .isZero();
    }

    private String run(String... arguments) throws IOException, InterruptedException {
        var printed = new ByteArrayOutputStream();
        Path output = Files.createDirectory(root.resolve("out"));
        var scheduler = new Scheduler(Cores.ofThisProcess(), output, Optional.of(root.resolve("seals")), patience);
        passed = new Suite(root, scheduler, new PrintStream(printed, true, StandardCharsets.UTF_8))
                .run(List.of(arguments));
        return printed.toString(StandardCharsets.UTF_8);
    }

    private Path write(String name, String text) throws IOException {
        Path file = root.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }
}
