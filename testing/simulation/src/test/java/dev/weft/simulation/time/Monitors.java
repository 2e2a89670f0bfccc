package dev.weft.simulation.time;

/** Stands in for {@code synchronized}, {@code wait} and {@code notifyAll}. */
public final class Monitors {

    static final class Monitor {
        private Strand owner;
        private int depth;
    }

    private Monitors() {}

    public static void enter(Object object) {
        Scheduler scheduler = Scheduler.current();
        scheduler.perhapsPreempt();
        acquire(scheduler, object).depth++;
    }

    public static void exit(Object object) {
        Scheduler scheduler = Scheduler.current();
        if (--scheduler.life().monitors.get(object).depth == 0) {
            scheduler.signal(scheduler.life().monitors.remove(object));
        }
    }

    static void await(Object object, long nanos) throws InterruptedException {
        Scheduler scheduler = Scheduler.current();
        scheduler.running().checkInterrupt();
        Monitor held = scheduler.life().monitors.remove(object);
        scheduler.signal(held);
        scheduler.awaitSignal(object, scheduler.now() + nanos);
        acquire(scheduler, object).depth = held.depth;
        scheduler.running().checkInterrupt();
    }

    private static Monitor acquire(Scheduler scheduler, Object object) {
        while (true) {
            Monitor monitor = scheduler.life().monitors.computeIfAbsent(object, _ -> new Monitor());
            if (monitor.owner == null || monitor.owner == scheduler.running()) {
                monitor.owner = scheduler.running();
                return monitor;
            }
            scheduler.awaitSignal(monitor, Scheduler.FOREVER);
        }
    }
}
