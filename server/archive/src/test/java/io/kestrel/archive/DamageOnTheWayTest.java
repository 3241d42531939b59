package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.store.ObjectStore;
import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.compress.DamagedBlockException;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamageOnTheWayTest {
    private static final int BYTES = 1_000;

    private final byte[] content = new byte[BYTES];
    private int answers;
    private Duration patience = Duration.ofMinutes(1);

    @Test
    void aBurstOfDamagedAnswersIsWaitedOut() throws IOException {
        assertThat(readFlipping(answer -> answer < 12 ? answer + 1 : 0)).isEqualTo(content);
    }

    @Test
    void aFewAreTriedAgainHoweverSlowlyTheyCome() throws IOException {
        patience = Duration.ofNanos(1);

        assertThat(readFlipping(answer -> answer < 5 ? answer + 1 : 0)).isEqualTo(content);
    }

    @Test
    void theSameDamageEachTimeIsTheObjects() {
        assertThatThrownBy(() -> readFlipping(_ -> 1)).isInstanceOf(DamagedBlockException.class);
        assertThat(answers).isEqualTo(10);
    }

    /** As from a proxy that gives one and the same page in place of every object. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aBurstOfLikeAnswersIsWaitedOutAtTheHeaderOrAtABlock(int soundAnswersBefore) throws IOException {
        var firstNanos = new AtomicLong();
        byte[] read = readThrough(bytes -> {
            if (answers++ < soundAnswersBefore) return;
            firstNanos.compareAndSet(0, System.nanoTime());
            if (System.nanoTime() - firstNanos.get() < 500_000_000) Arrays.fill(bytes, (byte) '<');
        });

        assertThat(read).isEqualTo(content);
    }

    private byte[] readFlipping(IntUnaryOperator bitsOfAnswer) throws IOException {
        return readThrough(block -> {
            if (block.length >= BYTES) block[BYTES / 2] ^= (byte) bitsOfAnswer.applyAsInt(answers++);
        });
    }

    private byte[] readThrough(Consumer<byte[]> way) throws IOException {
        new Random(1).nextBytes(content);
        var sound = new MemoryStore();
        InvocationHandler damaging = (_, method, arguments) -> {
            Object result = method.invoke(sound, arguments);
            if (result instanceof byte[] bytes) way.accept(bytes);
            return result;
        };
        Class<?>[] types = {ObjectStore.class};
        var store = (ObjectStore) Proxy.newProxyInstance(getClass().getClassLoader(), types, damaging);
        var objects = new ArchiveObjects(store, "", patience);
        objects.put("segment", ByteSource.of(content), BYTES);
        return objects.open("segment").read(0, BYTES);
    }
}
