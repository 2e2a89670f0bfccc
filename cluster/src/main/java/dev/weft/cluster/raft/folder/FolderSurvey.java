package dev.weft.cluster.raft.folder;

import dev.weft.cluster.raft.log.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * The longest history that a {@link CatalogFolder} holds: its newest sound image, and the entries that follow it without
 * a gap. A file counts as damaged only if it was read and its bytes are wrong.
 *
 * @param segments the segments that make up that history, of which the last may be cut short
 * @param needless segments that the image has replaced, or that add no entry
 * @param stranded segments beyond a gap, which can never be applied
 * @param confirmed what the {@link ConfirmedMark} says
 */
public record FolderSurvey(
        Optional<ImageFile> image,
        List<ImageFile> damagedImages,
        List<LogSegmentFile> segments,
        List<LogSegmentFile> needless,
        List<LogSegmentFile> stranded,
        Optional<LogPosition> confirmed) {
    static FolderSurvey of(List<ImageFile> images, List<LogSegmentFile> all, Optional<LogPosition> confirmed)
            throws IOException {
        List<ImageFile> damagedImages = new ArrayList<>();
        Optional<ImageFile> image = Optional.empty();
        for (ImageFile candidate : images) {
            if (candidate.isSound()) {
                image = Optional.of(candidate);
                break;
            }
            damagedImages.add(candidate);
        }
        long imageEnd = image.map(ImageFile::position).orElse(LogPosition.NONE).index();
        List<LogSegmentFile> run = new ArrayList<>();
        List<LogSegmentFile> needless = new ArrayList<>();
        List<LogSegmentFile> stranded = new ArrayList<>();
        for (LogSegmentFile segment : all) {
            if (segment.isEmpty()
                    || (!run.isEmpty() && segment.end() <= run.getLast().end())) {
                needless.add(segment);
            } else if (!run.isEmpty() && segment.start() == run.getLast().end() + 1) {
                run.add(segment);
            } else if (segment.start() <= imageEnd + 1) {
                needless.addAll(run);
                run = new ArrayList<>(List.of(segment));
            } else {
                stranded.add(segment);
            }
        }
        if (!run.isEmpty() && run.getLast().end() < imageEnd) {
            needless.addAll(run);
            run = List.of();
        }
        return new FolderSurvey(image, damagedImages, run, needless, stranded, confirmed);
    }

    public LogPosition last() {
        return image.map(ImageFile::position)
                .orElse(LogPosition.NONE)
                .max(segments.isEmpty() ? LogPosition.NONE : segments.getLast().last());
    }

    /** Whether confirmed changes are missing. Without the mark, any damage that may hide a later entry must count. */
    public boolean lacksConfirmed() {
        return confirmed
                .map(mark -> !last().reaches(mark))
                .orElseGet(() -> lacksOpenSegment()
                        || !stranded.isEmpty()
                        || damagedImages.stream().anyMatch(damaged -> !last().reaches(damaged.position()))
                        || damagedSegments()
                                .anyMatch(damaged -> damaged.namedEnd().orElse(Long.MAX_VALUE) > last().index()));
    }

    /** Whether the log has had a mark, and has none now. It may then have lost whole entries too, which leaves no trace. */
    public boolean hasLostItsMark() {
        return confirmed.isEmpty() && segments.stream().anyMatch(LogSegmentFile::marked);
    }

    /** A segment is finished only when there is an entry for the next, or by mending. */
    private boolean lacksOpenSegment() {
        return segments.isEmpty()
                ? image.isPresent()
                : segments.getLast().namedEnd().isPresent();
    }

    /** The files that are damaged or cannot be used. A torn write beyond the mark is ordinary, and is not among them. */
    public List<Path> casualties() {
        return Stream.concat(
                        damagedImages.stream().map(ImageFile::path),
                        Stream.concat(
                                        stranded.stream(),
                                        damagedSegments()
                                                .filter(damaged ->
                                                        damaged.namedEnd().isPresent() || lacksConfirmed()))
                                .map(LogSegmentFile::path))
                .toList();
    }

    /** The entries of the history that name the voters, the oldest first. */
    List<LogEntryProto> configurations() {
        return segments.stream()
                .flatMap(segment -> segment.configurations().stream())
                .toList();
    }

    private Stream<LogSegmentFile> damagedSegments() {
        return Stream.concat(segments.stream(), needless.stream()).filter(segment -> !segment.isWhole());
    }
}
