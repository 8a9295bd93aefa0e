package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.apache.zookeeper.util.ServiceUtils;
import org.junit.jupiter.api.Test;

class EmbeddedZooKeeperTest {
    @Test
    void passesRequestToExitToTheDefaultHandler() {
        var failures = new ArrayList<Throwable>();
        Thread.UncaughtExceptionHandler previousHandler = Thread.getDefaultUncaughtExceptionHandler();
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> failures.add(failure));
        try {
            EmbeddedZooKeeper.configureProcess();
            ServiceUtils.requestSystemExit(10);
        } finally {
            Thread.setDefaultUncaughtExceptionHandler(previousHandler);
        }

        assertThat(failures)
                .extracting(Throwable::getMessage)
                .containsExactly("ZooKeeper cannot continue: exitCode=10");
    }
}
