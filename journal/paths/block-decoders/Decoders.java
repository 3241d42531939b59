import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.lang.management.ManagementFactory;

/** Times two zstd decoders on blocks like the on-sale's. Run it with the jars of zstd-jni and aircompressor on the class path. */
void main() {
    var random = new SplittableRandom();
    String[] fields = {"price", "fee", "session", "device", "queue", "referrer", "basket", "card", "locale", "trace"};
    List<byte[]> frames = new ArrayList<>();
    for (int block = 0; block < 2000; block++) {
        var text = new StringBuilder();
        while (text.length() < 16_000) {
            var data = new StringBuilder();
            for (int size = 150 + random.nextInt(300); data.length() < size; )
                data.append("\"%s\":\"%x\",".formatted(fields[random.nextInt(10)], random.nextLong() >>> random.nextInt(56)));
            int show = random.nextInt(3000);
            int fan = random.nextInt(4_000_000);
            for (int seats = 1 + random.nextInt(2); seats > 0; seats--)
                text.append("SeatHeld seat:%d/%d fan:%d show:%d %s".formatted(show, random.nextInt(700), fan, show, data));
        }
        frames.add(Zstd.compress(text.toString().getBytes(), 1));
    }
    byte[] plain = new byte[32 << 10];
    var jni = new ZstdDecompressCtx();
    var java = new ZstdDecompressor();
    var clock = ManagementFactory.getThreadMXBean();
    for (int run = 0; run < 10; run++) {
        long bytes = 0;
        long began = clock.getCurrentThreadCpuTime();
        for (int pass = 0; pass < 10; pass++) {
            for (byte[] frame : frames)
                bytes += run % 2 == 0
                        ? jni.decompressByteArray(plain, 0, plain.length, frame, 0, frame.length)
                        : java.decompress(frame, 0, frame.length, plain, 0, plain.length);
        }
        double nanos = clock.getCurrentThreadCpuTime() - began;
        IO.println("%s: %.2f ns a plain byte".formatted(run % 2 == 0 ? "zstd-jni" : "aircompressor", nanos / bytes));
    }
}
