package dev.lattice.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    private static final List<String> MODULES = List.of(
            "ot",
            "protocol",
            "runtime",
            "log",
            "coordination",
            "store",
            "history",
            "conflict",
            "sequencer",
            "archive",
            "docx",
            "gateway",
            "client",
            "loadgen",
            "cli");
    private static final String[] STATE_MACHINE_PACKAGES = toPackages(Stream.of(
            "ot",
            "protocol",
            "log",
            "coordination",
            "store",
            "history",
            "conflict",
            "sequencer",
            "docx",
            "gateway",
            "client"));
    private static final String[] ADAPTER_PACKAGES = {
        "..netty..", "..rocksdb..", "..zookeeper..", "..disk..", "dev.lattice.gateway.auth.."
    };
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.lattice");

    @ParameterizedTest
    @CsvSource({
        "ot, ''",
        "protocol, ot",
        "runtime, protocol",
        "log, protocol runtime",
        "coordination, protocol runtime",
        "store, ot protocol runtime log",
        "history, ot protocol runtime store",
        "conflict, ot protocol",
        "sequencer, ot protocol runtime log store history conflict",
        "archive, ot protocol runtime log coordination store sequencer",
        "docx, ot protocol",
        "gateway, ot protocol runtime docx",
        "client, ot protocol runtime",
        "loadgen, ot protocol runtime client"
    })
    void moduleDependsOnlyOnListedModules(String module, String dependencies) {
        List<String> allowedModules = List.of((module + " " + dependencies).split(" "));

        noClasses()
                .that()
                .resideInAPackage("dev.lattice." + module + "..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(toPackages(MODULES.stream().filter(other -> !allowedModules.contains(other))))
                .check(CLASSES);
    }

    @Test
    void stateMachinesPerformNoInputOrOutput() {
        noClasses()
                .that()
                .resideInAnyPackage(STATE_MACHINE_PACKAGES)
                .and()
                .resideOutsideOfPackages(ADAPTER_PACKAGES)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "io.netty..",
                        "org.rocksdb..",
                        "org.apache.zookeeper..",
                        "java.nio.channels..",
                        "java.nio.file..",
                        "java.net.http..")
                .check(CLASSES);
    }

    @Test
    void stateMachinesUseInjectedClockAndThreads() {
        noClasses()
                .that()
                .resideInAnyPackage(STATE_MACHINE_PACKAGES)
                .and()
                .resideOutsideOfPackages(ADAPTER_PACKAGES)
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, Executors.class, ThreadLocalRandom.class)
                .check(CLASSES);
    }

    @Test
    void onlyTheDocxReaderUsesPoi() {
        noClasses()
                .that()
                .resideOutsideOfPackage("dev.lattice.docx.read")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.apache.poi..")
                .check(CLASSES);
    }

    private static String[] toPackages(Stream<String> modules) {
        return modules.map(module -> "dev.lattice." + module + "..").toArray(String[]::new);
    }
}
