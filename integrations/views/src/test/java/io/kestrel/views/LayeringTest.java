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
                        "org.h2.engine",
                        "org.h2.jdbc",
                        "org.h2.mvstore",
                        "org.h2.mvstore.db",
                        "org.h2.mvstore.tx",
                        "org.h2.mvstore.type",
                        "org.h2.value")
                .check(views);
    }

    /** Whatever loads that class needs H2, so only the code for an H2 file may. */
    @Test
    void onlyTheSavesOfAnH2FileNeedH2() {
        noClasses()
                .that()
                .haveNameNotMatching(".*\\.H2(Saves|UndoKeys)(\\$.*)?")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.h2..")
                .check(views);
        noClasses()
                .that()
                .haveNameNotMatching(".*\\.H2(File|Saves(\\$.*)?)")
                .should()
                .dependOnClassesThat()
                .haveSimpleName("H2Saves")
                .check(views);
        noClasses()
                .that()
                .haveNameNotMatching(".*\\.H2(Saves|UndoKeys)(\\$.*)?")
                .should()
                .dependOnClassesThat()
                .haveSimpleName("H2UndoKeys")
                .check(views);
    }
}
