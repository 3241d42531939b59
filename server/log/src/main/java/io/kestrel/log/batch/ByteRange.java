package io.kestrel.log.batch;

/** A part of an array that nobody changes. */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record ByteRange(byte[] array, int from, int to) {
    static ByteRange of(byte[] array) {
        return new ByteRange(array, 0, array.length);
    }

    FieldReader reader() {
        return new FieldReader(array, from, to);
    }
}
