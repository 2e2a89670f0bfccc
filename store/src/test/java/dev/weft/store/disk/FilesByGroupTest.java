package dev.weft.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.disk.FilesByGroup.Amount;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class FilesByGroupTest {
    private final Random random = new Random(1);
    private final FilesByGroup files = new FilesByGroup();
    private final Set<FileRef> expected = new HashSet<>();

    @Test
    void agreesWithAPlainSetWhileItGrowsAndShrinks() {
        for (int addsInTen : new int[] {9, 5, 0, 1, 10, 0, 7}) {
            for (int step = 0; step < 20_000; step++) {
                FileRef file = anyFile();
                long version = files.versionOf(file.group());
                assertThat(files.contains(file)).isEqualTo(expected.contains(file));
                boolean adds = random.nextInt(10) < addsInTen;
                boolean changed = adds ? expected.add(file) : expected.remove(file);
                assertThat(adds ? files.add(file) : files.remove(file)).isEqualTo(changed);
                assertThat(files.versionOf(file.group()) != version).isEqualTo(changed);
            }
            assertAgreement();
            files.removeGroup(1);
            expected.removeIf(file -> file.group() == 1);
            assertAgreement();
        }
    }

    private void assertAgreement() {
        assertThat(Set.copyOf(files)).isEqualTo(expected);
        assertThat(files.groups())
                .isEqualTo(Set.copyOf(expected.stream().map(FileRef::group).toList()));
        assertThat(files.amount())
                .isEqualTo(new Amount(
                        expected.size(),
                        expected.stream().mapToLong(FileRef::size).sum()));
    }

    /** Many of these differ in one field only, and one is zero in all. */
    private FileRef anyFile() {
        var id = new FileId(random.nextInt(3), random.nextInt(30) - 15);
        return new FileRef(id, random.nextInt(3), random.nextInt(2), random.nextInt(2) - 1, random.nextBoolean());
    }
}
