package io.kestrel.cli.secrets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.credentials.TokensFile;
import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.disks.PowerCut;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An edit of the tokens that has been reported as done is on disk. */
class TokensOnDiskTest {
    @Test
    void aRevokedTokenStaysRevokedAfterAPowerCutAndTheOthersStay(@TempDir Path dir) throws IOException {
        var tokens = new TokensFile(dir.resolve("secrets/tokens"));
        tokens.add("leaked", Grant.ADMIN);
        tokens.add("box-office", Grant.APPEND);
        Path unsynced = dir.resolve("unsynced");
        var disk = new FaultyDisk(unsynced, new DiskHealth() {}, _ -> false);

        assertThat(new TokensFile(disk.wrap(tokens.path())).revoke("leaked")).isTrue();
        PowerCut.apply(unsynced, PowerCut.Survivors.NONE, new Random(0));

        assertThat(tokens.list()).map(Token::name).containsExactly("box-office");
    }

    /** The faulty disk never loses a folder, so this looks at the syncs themselves. */
    @Test
    void eachNewFolderIsSyncedIntoTheOneThatHoldsIt(@TempDir Path dir) throws IOException {
        Path record = dir.resolve("syncs.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            new TokensFile(dir.resolve("etc/kestrel/tokens")).add("box-office", Grant.APPEND);
            recording.dump(record);
        }

        List<String> synced = RecordingFile.readAllEvents(record).stream()
                .map(sync -> sync.getString("path"))
                .toList();
        assertThat(synced)
                .contains(
                        dir.toString(),
                        dir.resolve("etc").toString(),
                        dir.resolve("etc/kestrel").toString());
    }
}
