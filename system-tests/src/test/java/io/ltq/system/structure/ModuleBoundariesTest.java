package io.ltq.system.structure;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Enforces the module table of docs/development/architecture.md. */
class ModuleBoundariesTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.ltq");

    @ParameterizedTest
    @CsvSource({
        "api, api",
        "engine, engine api",
        "fetch, fetch engine api",
        "embedded, embedded fetch engine api",
        "cluster, cluster fetch engine api",
        "server, server cluster fetch engine api",
        "simulator, simulator api",
        "bench, bench simulator api"
    })
    void moduleUsesOnlyAllowedModules(String module, String allowedModules) {
        String[] allowedPackages = Arrays.stream(allowedModules.split(" "))
                .map(allowedModule -> "io.ltq." + allowedModule + "..")
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage("io.ltq." + module + "..")
                .should()
                .dependOnClassesThat(resideInAPackage("io.ltq..").and(not(resideInAnyPackage(allowedPackages))))
                .check(CLASSES);
    }

    @Test
    void engineDoesNoIo() {
        noClasses()
                .that()
                .resideInAPackage("io.ltq.engine..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.nio.file..",
                        "java.nio.channels..",
                        "java.net.http..",
                        "io.netty..",
                        "org.apache.jena.http..")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching(
                        "java\\.io\\.\\w*File\\w*|java\\.net\\.(\\w*Socket|URL|\\w*URLConnection|InetAddress)|.*\\.RDFDataMgr")
                .check(CLASSES);
    }

    /** A parent package may both assemble its subpackages and hold their shared types, so only siblings are compared. */
    @ParameterizedTest
    @ValueSource(strings = {"io.ltq.(*).(*)..", "io.ltq.(*).(*).(*).."})
    void siblingPackagesFormNoCycle(String packagePattern) {
        slices().matching(packagePattern).should().beFreeOfCycles().check(CLASSES);
    }
}
