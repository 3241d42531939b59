import com.github.luben.zstd.*;
import io.kestrel.log.batch.*;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/** Packs and unpacks the blocks of a file of MakeBatches with several settings in turn: level, hash log, least match. */
public class ZstdSettings {
    public static void main(String[] args) throws Exception {
        int[][] all = {{1,0,0},{1,13,0},{1,12,0},{1,11,0},{1,10,0},{1,0,6},{1,0,7},{1,12,6},{1,12,7},{1,11,7},{1,10,7},{1,12,4},{-1,12,7}};
        var packers = Arrays.stream(all).map(s -> new ZstdCompressCtx().setLevel(s[0]).setHashLog(s[1]).setMinMatch(s[2])).toList();
        var unpacker = new ZstdDecompressCtx();
        var clock = ManagementFactory.getThreadMXBean();
        long[][] sums = new long[all.length][4];
        var in = new DataInputStream(new FileInputStream(args[0]));
        byte[][] frames = new byte[64][1 << 15];
        byte[] back = new byte[1 << 15];
        int[] sizes = new int[64];
        for (int n = 0; n < 600 * all.length; n++) {
            List<byte[]> plain = new ArrayList<>();
            for (StoredBlock b : Batch.parseChecksummed(in.readNBytes(in.readInt())).storedBlocks())
                if (b.isCompressed()) plain.add(Zstd.decompress(Arrays.copyOfRange(b.array(), b.offset(), b.offset() + b.length()), b.plainBytes()));
            int s = n % all.length;
            long t0 = clock.getCurrentThreadCpuTime();
            for (int i = 0; i < plain.size(); i++) sums[s][2] += sizes[i] = packers.get(s).compress(frames[i], plain.get(i));
            long t1 = clock.getCurrentThreadCpuTime();
            for (int i = 0; i < plain.size(); i++) unpacker.decompressByteArray(back, 0, plain.get(i).length, frames[i], 0, sizes[i]);
            sums[s][0] += t1 - t0;
            sums[s][1] += clock.getCurrentThreadCpuTime() - t1;
            sums[s][3] += 240;
        }
        for (int s = 0; s < all.length; s++)
            System.out.printf("%s pack %.2f, unpack %.2f us; %.1f bytes%n", Arrays.toString(all[s]), sums[s][0] / 1e3 / sums[s][3], sums[s][1] / 1e3 / sums[s][3], 1.0 * sums[s][2] / sums[s][3]);
    }
}
