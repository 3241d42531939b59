import io.kestrel.client.*;
import io.kestrel.model.*;
import java.io.*;

/** The Java program of Application in application_lib.py. */
public class Main {
    public static void main(String[] arguments) throws IOException {
        try (KestrelClient client = KestrelClient.connect(arguments[0])) {
            System.out.println("@started");
            var in = new BufferedReader(new InputStreamReader(System.in));
            for (String line; (line = in.readLine()) != null; ) System.out.println("@" + answer(client, line.split(" ")));
        }
    }

    static String answer(KestrelClient client, String[] words) {
        Query seat = Query.tagged(words[1]);
        try {
            if (words[0].equals("read")) {
                var page = client.read(Read.of(Selection.events(seat)));
                return page.first().events().size() + " " + page.head().value();
            }
            Event sale = Event.of("SeatSold", words[1]).withData(words[2]);
            AppendResult result = client.append(Append.of(sale).onlyIf(Clause.noneAfter(seat, Position.of(Long.parseLong(words[3])))));
            return result instanceof AppendResult.Committed ? "committed" : result.toString();
        } catch (RuntimeException failure) {
            return failure.toString();
        }
    }
}
