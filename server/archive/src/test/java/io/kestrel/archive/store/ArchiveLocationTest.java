package io.kestrel.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveLocationTest {
    @Test
    void itIsAFolderOrABucket() {
        assertThat(ArchiveLocation.parse("backups/a@b")).isEqualTo(new ArchiveLocation.Folder(Path.of("backups/a@b")));
        assertThat(ArchiveLocation.parse("s3://acme")).isEqualTo(new ArchiveLocation.Bucket("acme", "", null, null));
        assertThat(ArchiveLocation.parse("s3://acme/a/b/?region=auto&endpoint=https://store:9000"))
                .isEqualTo(new ArchiveLocation.Bucket("acme", "a/b/", URI.create("https://store:9000"), "auto"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"/backups/a b", "s3://acme", "s3://a_b/c%20d+é%25/e?region=auto&endpoint=https://[::1]:9000/x"})
    void itCanBeWrittenDownInFull(String text) {
        ArchiveLocation place = ArchiveLocation.parse(text);

        assertThat(ArchiveLocation.parse(place.inFull())).isEqualTo(place);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s3://key:hunter2@acme/a",
                "s3://acme/a?secret=hunter2",
                "s3://acme/a?endpoint=https://key:hunter2@store",
                "s3://acme/a?endpoint=https://key:hunter2%40store",
                "s3://acme/a?endpoint=https://store?token=hunter2",
                "s3://acme/a hunter2",
                "https://store/acme?token=hunter2"
            })
    void aSecretInItIsRefusedAndNotRepeated(String text) {
        assertThatThrownBy(() -> ArchiveLocation.parse(text))
                .isInstanceOf(IllegalArgumentException.class)
                .hasNoCause()
                .hasMessageNotContaining("hunter2");
    }
}
