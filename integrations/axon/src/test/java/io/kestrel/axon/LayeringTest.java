package io.kestrel.axon;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** This module is built after the one that checks all the others. */
class LayeringTest {
    @Test
    void theEngineNeedsOnlyTheClientAndAxon() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .resideOutsideOfPackages(
                        "io.kestrel.axon..",
                        "io.kestrel.client..",
                        "io.kestrel.model..",
                        "org.axonframework..",
                        "org.jspecify..",
                        "java..")
                .check(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackages("io.kestrel.axon"));
    }
}
