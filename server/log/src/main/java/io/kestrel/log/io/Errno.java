package io.kestrel.log.io;

import java.util.Locale;

/**
 * The system's errors that the store tells apart. Neither the JDK nor RocksDB passes their numbers on, only their text, which the
 * C library words in the language of the machine.
 */
public enum Errno {
    ENOENT(2, "No such file"),
    EIO(5, "Input/output error"),
    ENOMEM(12, "Cannot allocate memory"),
    EACCES(13, "Permission denied"),
    EBUSY(16, "Device or resource busy"),
    EEXIST(17, "File exists"),
    EMFILE(24, "Too many open files"),
    ENOSPC(28, "No space"),
    ENODATA(61, "No data available"),
    EBADMSG(74, "Bad message"),
    EILSEQ(84, "Invalid or incomplete multibyte"),
    EUCLEAN(117, "Structure needs cleaning"),
    EDQUOT(122, "quota exceeded");

    private final int numberOnLinux;
    private final String english;

    Errno(int numberOnLinux, String english) {
        this.numberOnLinux = numberOnLinux;
        this.english = english;
    }

    /** Whether the failure's own message names this error. */
    public boolean isIn(Exception failure) {
        String message = String.valueOf(failure.getMessage());
        return message.toLowerCase(Locale.ROOT).contains(english.toLowerCase(Locale.ROOT))
                || (Libc.describeError(numberOnLinux) instanceof String local && message.contains(local));
    }
}
