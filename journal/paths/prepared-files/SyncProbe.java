import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Times write-and-sync by three writers on one disk, appending or over zeros written ahead. The ways that lost are
 * those with 0, 1 MiB and 4 MiB ahead. Run {@code java SyncProbe.java} in a folder on the disk in question.
 */
public class SyncProbe {
    public static void main(String[] arguments) {
        for (int size : new int[] {600, 16_000, 64_000, 256_000}) {
            for (int ahead : new int[] {0, 256 << 10, 1 << 20, 4 << 20}) {
                var writers = IntStream.range(0, 3)
                        .mapToObj(id -> CompletableFuture.supplyAsync(
                                () -> write(Path.of("probe-" + id), size, ahead), task -> new Thread(task).start()))
                        .toList();
                long[] micros = writers.stream().map(CompletableFuture::join).flatMapToLong(Arrays::stream).sorted().toArray();
                System.out.printf("write %d, ahead %d: p50 %d, p99 %d us%n",
                        size, ahead, micros[micros.length / 2], micros[micros.length * 99 / 100]);
            }
        }
    }

    private static long[] write(Path path, int size, int ahead) {
        var data = ByteBuffer.allocateDirect(size);
        var zeros = ByteBuffer.allocateDirect(ahead);
        var micros = LongStream.builder();
        try (var file = FileChannel.open(
                path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
            long offset = 0;
            long prepared = 0;
            for (long end = System.nanoTime() + 400_000_000L; System.nanoTime() < end; ) {
                long start = System.nanoTime();
                offset += file.write(data.clear(), offset);
                if (ahead > 0 && offset > prepared) prepared = offset + file.write(zeros.clear(), offset);
                file.force(false);
                micros.add((System.nanoTime() - start) / 1000);
            }
        } catch (java.io.IOException e) {
            throw new java.io.UncheckedIOException(e);
        }
        return micros.build().toArray();
    }
}
