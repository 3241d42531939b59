import java.io.*; import java.util.*; import java.time.*;
/** Writes ticket sales as JSON lines: java Source.java EVENTS DATA_BYTES v7|v4 */
public class Source {
  public static void main(String[] a) throws Exception {
    long events = Long.parseLong(a[0]); int dataBytes = Integer.parseInt(a[1]); boolean timed = a[2].equals("v7");
    var random = new SplittableRandom(1);
    var out = new BufferedWriter(new OutputStreamWriter(new FileOutputStream(FileDescriptor.out)), 1 << 20);
    int[] sizes = {1, 1, 2, 1, 3, 2}; long millis = 1_600_000_000_000L;
    for (long position = 0, append = 0; position < events; append++) {
      int size = (int) Math.min(sizes[(int) (append % 6)], events - position), seat = random.nextInt(667);
      int fan = random.nextInt(4_000_000), show = (int) Math.pow(3000, random.nextDouble());
      String time = Instant.ofEpochMilli(millis += random.nextInt(3)).toString();
      var key = new UUID(timed ? millis << 16 | 0x7000 | random.nextInt(4096) : random.nextLong() & ~0xF000L | 0x4000, random.nextLong() >>> 2 | Long.MIN_VALUE);
      var data = new StringBuilder("{");
      for (int field = 0; data.length() - 4 * field < dataBytes - 12; field++) data.append("\\\"field").append(field).append("\\\":\\\"").append(field % 3 == 0 ? Long.toHexString(random.nextLong()) : "the usual words").append("\\\",");
      data.append("\\\"n\\\":1}");
      for (int i = 0; i < size; i++)
        out.write("{\"position\":" + ++position + ",\"timestamp\":\"" + time + "\",\"type\":\"" + (append % 2 == 0 ? "SeatHeld" : "SeatReleased") + "\",\"tags\":[\"seat:" + show + "/" + (seat + i) + "\",\"fan:" + fan + "\",\"show:" + show + "\"],\"data\":\"" + data + "\"" + (i > 0 ? "" : ",\"key\":\"" + key + "\"" + (size > 1 ? ",\"appendSize\":" + size : "")) + "}\n");
    }
    out.flush();
  }
}
