package io.kestrel.views;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

class LayeringTest {
    private final JavaClasses views = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.kestrel.views");

    @Test
    void viewsNeedOnlyThePublicClientAndJdbc() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .resideOutsideOfPackages(
                        "io.kestrel.views",
                        "io.kestrel.client",
                        "io.kestrel.model",
                        "org.slf4j",
                        "org.jspecify..",
                        "java..",
                        "javax.sql",
                        "org.sqlite",
                        "org.postgresql..")
                .check(views);
    }

    /** An application on PostgreSQL does not have it. */
    @Test
    void onlyOneClassNeedsSqlitesDriver() {
        noClasses()
                .that()
                .doNotHaveSimpleName("SqliteInterrupts")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.sqlite..")
                .check(views);
    }

    /** An application on SQLite does not have it. */
    @Test
    void onlyOneClassNeedsPostgresqlsDriver() {
        noClasses()
                .that()
                .doNotHaveSimpleName("PostgresSessions")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.postgresql..")
                .check(views);
    }
}
