package io.kestrel.client.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Looks a name up through the JVM, so that the application's resolver and hosts file apply. Both methods block. */
record HostName(String name) {
    /** Each spelling is used for one second in 64, by when the JVM has forgotten its last answer. */
    private static final int SPELLINGS = 64;

    List<InetAddress> lookUp() throws UnknownHostException {
        return List.of(InetAddress.getAllByName(name));
    }

    /**
     * The JVM keeps an answer for 30 s and a failure for 10, and a library may not change that for its application. But it keeps
     * them by spelling, and name services ignore case. So this answer is at most a second old. See journal/names-and-addresses.md.
     */
    List<InetAddress> lookUpAfresh() throws UnknownHostException {
        int capitals = Math.floorMod(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime()), SPELLINGS);
        char[] spelling = name.toCharArray();
        for (int i = 0; i < spelling.length; i++) {
            if (spelling[i] < 'a' || spelling[i] > 'z') continue;
            if (capitals % 2 == 1) spelling[i] = Character.toUpperCase(spelling[i]);
            capitals /= 2;
        }
        try {
            return List.of(InetAddress.getAllByName(new String(spelling)));
        } catch (UnknownHostException noNews) {
            return lookUp();
        }
    }
}
