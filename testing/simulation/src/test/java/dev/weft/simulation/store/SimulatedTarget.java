package dev.weft.simulation.store;

import dev.weft.store.backup.BackupTarget;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A place for backups, in which every request takes time, so that a node may be paused or killed between any two. */
final class SimulatedTarget implements BackupTarget {
    final NavigableMap<String, byte[]> items = new TreeMap<>();

    private final StoreWorld world;
    private final Runnable afterChange;

    SimulatedTarget(StoreWorld world, Runnable afterChange) {
        this.world = world;
        this.afterChange = afterChange;
    }

    @Override
    public boolean prepare() throws IOException {
        travel();
        return items.isEmpty();
    }

    @Override
    public void list(String folder, Consumer<BackupTarget.Item> visitor) throws IOException {
        travel();
        items.subMap(folder + "/", folder + "0")
                .forEach((name, bytes) -> visitor.accept(
                        new BackupTarget.Item(name.substring(folder.length() + 1), bytes.length, world.wallClock())));
        travel();
    }

    @Override
    public void put(String name, long size, BackupTarget.Content content) throws IOException {
        byte[] bytes = new byte[(int) size];
        content.read(0, ByteBuffer.wrap(bytes));
        travel();
        items.put(name, bytes);
        afterChange.run();
        travel();
    }

    @Override
    public InputStream open(String name) throws IOException {
        travel();
        byte[] bytes = items.get(name);
        travel();
        if (bytes == null) {
            throw new NoSuchFileException(name);
        }
        return new ByteArrayInputStream(bytes);
    }

    @Override
    public boolean delete(String name) throws IOException {
        travel();
        items.remove(name);
        afterChange.run();
        travel();
        return true;
    }

    /** A request may be lost, and so may its answer. */
    private void travel() throws IOException {
        world.travel();
        if (world.stragglers && world.random.nextInt(500) == 0) {
            throw new IOException("the target did not answer");
        }
    }
}
