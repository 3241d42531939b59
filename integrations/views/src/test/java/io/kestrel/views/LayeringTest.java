package io.kestrel.views;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

class LayeringTest {
    @Test
    void viewsNeedOnlyThePublicClientAndJdbc() {
        noClasses()
                .that()
                .doNotHaveSimpleName("H2Guard") // a trigger, which is loaded only for an H2 file
                .should()
                .dependOnClassesThat()
                .resideOutsideOfPackages(
                        "io.kestrel.views",
                        "io.kestrel.client",
                        "io.kestrel.model",
                        "org.slf4j",
                        "org.jspecify..",
                        "java..",
                        "javax.sql")
                .check(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackages("io.kestrel.views"));
    }
}
