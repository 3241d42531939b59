package io.kestrel.views;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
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
                        "org.h2..")
                .check(views);
    }

    /** It is a trigger. Whatever loads it needs H2, so only the code for an H2 file may. */
    @Test
    void onlyTheGuardOfAnH2FileNeedsH2() {
        noClasses()
                .that()
                .haveNameNotMatching(".*\\.H2(Guard|Triggers(\\$.*)?)")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.h2..")
                .check(views);
        noClasses()
                .that()
                .haveSimpleName("H2Guard")
                .should()
                .dependOnClassesThat(resideInAPackage("org.h2..").and(resideOutsideOfPackage("org.h2.api")))
                .check(views);
        noClasses()
                .that()
                .haveNameNotMatching(".*\\.H2(Guard|Triggers(\\$.*)?)")
                .should()
                .dependOnClassesThat()
                .haveSimpleName("H2Triggers")
                .check(views);
        noClasses()
                .that()
                .haveNameNotMatching(".*\\.H2(File|Guard)")
                .should()
                .dependOnClassesThat()
                .haveSimpleName("H2Guard")
                .check(views);
    }
}
