package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.util.NamedThreadFactory;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.HashedWheelTimer;
import com.alipay.sofa.jraft.util.timer.Timer;
import java.util.concurrent.TimeUnit;

/** JRaft's three timers would each wake a thousand times a second. Nothing that they time needs that. */
@SPI(priority = 10)
public final class TimerPlugin extends DefaultRaftTimerFactory {
    @Override
    public Timer createTimer(String name) {
        var timer = new HashedWheelTimer(new NamedThreadFactory(name, true), 100, TimeUnit.MILLISECONDS, 64);
        // Otherwise an election would wait for the threads of two of them to start.
        timer.start();
        return timer;
    }
}
