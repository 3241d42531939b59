package io.kestrel.node.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.ControlRecord;
import io.kestrel.node.delay.StoredDelay;
import io.kestrel.node.importing.SourceRecord;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageRowTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final byte[] KEY = HEX.parseHex("6373" + "0000000000000001" + "6f" + "0000000000000100");

    private static final String FORMAT_5 = "0102" + "8202056407";
    private static final String FORMAT_6 = "0102" + "820405640709";

    @Test
    void theBytesOfBothFormatsAreFixed() {
        assertThat(PageRow.decode(HEX.parseHex(FORMAT_5))).isEqualTo(withDue(0));
        assertThat(PageRow.decode(HEX.parseHex(FORMAT_6))).isEqualTo(withDue(9));
        assertThat(HEX.formatHex(PageRow.encode(withDue(9)))).isEqualTo(FORMAT_6);
    }

    @Test
    void anExportHasNoTimeOfThisLogsClock() {
        assertThat(SourceRecord.portable(new ControlRecord.RowSet(KEY, HEX.parseHex(FORMAT_6))))
                .isInstanceOfSatisfying(
                        ControlRecord.RowSet.class,
                        row -> assertThat(HEX.formatHex(row.value())).isEqualTo(FORMAT_5));
    }

    private static List<PageRow.Message> withDue(long dueMillis) {
        return List.of(
                new PageRow.Message(1, 1, false, null),
                new PageRow.Message(2, 2, true, new StoredDelay(100, 7, dueMillis)));
    }
}
