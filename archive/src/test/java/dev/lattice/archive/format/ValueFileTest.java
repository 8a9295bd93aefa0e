package dev.lattice.archive.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.archive.storage.ObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ValueFileTest {
    @Test
    void readsWholeDocumentRecordsOfFormat1(@TempDir Path directory) throws Exception {
        var file = new ValueFile("shard-0000.gz", 0, "");
        String longValue = "07".repeat(200);
        try (var output = new GZIPOutputStream(Files.newOutputStream(directory.resolve(file.key())))) {
            String first = "000000d3" + "0161" + "02" + "0168c801" + longValue + "016d0109";
            String second = "00000006" + "0162" + "01" + "016d00";
            output.write(HexFormat.of().parseHex(first + second + "00000000"));
        }

        List<String> values = new ArrayList<>();
        file.readValues(
                ObjectStore.open(directory.toString()),
                value -> values.add(
                        value.documentId() + " " + (char) value.value().key()[0] + " "
                                + HexFormat.of().formatHex(value.value().value())));

        assertThat(values).containsExactly("a h " + longValue, "a m 09", "b m ");
    }
}
