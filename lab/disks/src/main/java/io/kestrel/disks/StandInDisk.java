package io.kestrel.disks;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.spi.FileSystemProvider;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** What every disk that stands in for the real one needs: paths that look like real ones, and lead to it. */
public abstract class StandInDisk extends FileSystemProvider {
    private final FaultyFileSystem fileSystem = new FaultyFileSystem(this);

    /** The same name as {@code realPath}, reached through this disk. */
    public final Path wrap(Path realPath) {
        return new FaultyPath(fileSystem, realPath);
    }

    protected static FileStore withoutRoomWhile(BooleanSupplier full, FileStore real) {
        return new FaultyFileStore(real, full);
    }

    protected static DirectoryStream<Path> listing(List<Path> entries) {
        return new DirectoryStream<>() {
            @Override
            public Iterator<Path> iterator() {
                return entries.iterator();
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public final SeekableByteChannel newByteChannel(
            Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) throws IOException {
        return newFileChannel(path, options, attributes);
    }

    @Override
    public final String getScheme() {
        return "stand-in";
    }

    @Override
    public final FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
        throw new UnsupportedOperationException("use wrap");
    }

    @Override
    public final FileSystem getFileSystem(URI uri) {
        return fileSystem;
    }

    @Override
    public final Path getPath(URI uri) {
        return wrap(Path.of(uri));
    }
}
