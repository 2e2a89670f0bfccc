package dev.weft.cluster.raft.folder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.rpc.Address;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * The folder in which Ratis keeps a gateway's log and images. Before every start of a replica it is surveyed and put in
 * order, so that Ratis never meets damage, and a failure to start never has to be taken for damage.
 *
 * <p>Mending keeps the longest history that can be read, which is what an old copy of the disk would hold. Each step
 * leaves that history whole, so mending may fail anywhere and be tried again.
 */
public final class CatalogFolder {
    public static final UUID GROUP = new UUID(0x57454654, 1);

    private static final Logger log = Logger.get(CatalogFolder.class);
    private static final Pattern TERM = Pattern.compile("(?m)^term=([0-8]?\\d{1,18})$");

    private final Path root;
    private final Path logs;
    private final Path images;
    private final Path termFile;
    private final Path votersFile;
    private final Path markFile;
    private final Path spareMarkFile;
    private final Path presumedMarkFile;
    private final Path doubtFile;
    private final Path beforeCatchUp;
    private final Path goalFile;
    private final Path givenUpFile;
    private Set<Path> syncedNames = Set.of();

    public CatalogFolder(Path root) {
        this.root = root;
        this.logs = root.resolve(GROUP.toString()).resolve("current");
        this.images = logs.resolveSibling("sm");
        this.termFile = logs.resolve("raft-meta");
        this.votersFile = logs.resolve("raft-meta.conf");
        this.markFile = root.resolve("confirmed");
        this.spareMarkFile = root.resolve("confirmed-spare");
        this.presumedMarkFile = root.resolve("presumed");
        this.doubtFile = root.resolve("doubted");
        this.beforeCatchUp = root.resolve("before-catch-up");
        this.goalFile = beforeCatchUp.resolve("goal");
        this.givenUpFile = root.resolve("given-up");
    }

    public Path root() {
        return root;
    }

    Path images() {
        return images;
    }

    /** Reads the whole folder, and changes nothing. */
    public FolderSurvey survey() throws IOException {
        return FolderSurvey.of(ImageFile.allIn(images), segments(), mark());
    }

    private Optional<LogPosition> mark() throws IOException {
        Optional<LogPosition> mark = ConfirmedMark.read(markFile);
        return mark.isPresent() ? mark : ConfirmedMark.read(spareMarkFile);
    }

    public List<LogSegmentFile> segments() throws IOException {
        return LogSegmentFile.allIn(logs);
    }

    /** The voters according to the folder. The result is empty if it does not say. */
    public Set<Address> voters(FolderSurvey survey) throws IOException {
        return Stream.concat(survey.configurations().reversed().stream(), savedVoters(survey).stream())
                .limit(1)
                .flatMap(CatalogFolder::peers)
                .map(peer -> Address.parse(peer.getAddress()))
                .collect(toSet());
    }

    /**
     * Leaves just the surveyed history in the folder, and a copy of each damaged file beside it.
     *
     * <p>After a sync has failed, the system's cache may show bytes that it will never write, and a second sync reports
     * nothing. Only the newest segment and image can be in that state, so those are written anew.
     *
     * @param knownTerm a term that this gateway is known to have seen
     */
    public void mend(FolderSurvey survey, long knownTerm) throws IOException {
        DurableFiles.createDirectories(logs);
        DurableFiles.createDirectories(images);
        deleteLeftovers();
        keepCasualties(survey);
        if (survey.last().reaches(catchUpGoal())) {
            presumeCutIfUnmarked(survey);
        }
        if (survey.confirmed().isEmpty() && !survey.lacksConfirmed()) {
            // Without a mark, the log would look cut once its last segment has been finished below.
            ConfirmedMark.write(markFile, LogPosition.NONE);
        }
        if (survey.image().isPresent()) {
            Path image = survey.image().get().path();
            DurableFiles.replace(image, Files.readAllBytes(image));
        }
        for (LogSegmentFile unused : Stream.concat(survey.needless().stream(), survey.stranded().stream())
                .toList()) {
            Files.delete(unused.path());
        }
        for (LogSegmentFile segment : survey.segments()) {
            if (segment.path().equals(survey.segments().getLast().path())
                    || !segment.isWhole()
                    || segment.namedEnd().isEmpty()) {
                segment.rewrite();
            }
        }
        for (ImageFile damaged : survey.damagedImages()) {
            damaged.delete();
        }
        DurableFiles.sync(images);
        mendVoters(survey);
        // Ratis may have left this file empty on a full disk. The vote is not kept, since VoterGate allows none in the
        // term in which a replica starts. A forgotten term matters only if its leader wrote an entry, which then names
        // it.
        saveTerm(Math.max(knownTerm, latestTerm(survey)));
    }

    /** Nothing shows that a history without its mark is whole, and that must outlast the making of a new mark. */
    private void presumeCutIfUnmarked(FolderSurvey survey) throws IOException {
        LogPosition last = survey.last();
        if (survey.confirmed().isEmpty() && !last.equals(LogPosition.NONE)) {
            ConfirmedMark.write(presumedMarkFile, new LogPosition(last.term(), last.index() + 1).max(presumedMark()));
        }
    }

    /**
     * The position just beyond the end of a history that was found without its mark. It is no known commit, so it holds
     * up no start. But for a recovery, a history that ends before it counts as cut.
     */
    LogPosition presumedMark() throws IOException {
        return ConfirmedMark.read(presumedMarkFile).orElse(LogPosition.NONE);
    }

    private void saveTerm(long term) throws IOException {
        DurableFiles.replace(termFile, ("term=" + term + "\nvotedFor=\n").getBytes(ISO_8859_1));
    }

    /** @param onlyCopy whether there is no other gateway */
    public ConfirmedMark openMark(FolderSurvey survey, boolean onlyCopy) throws IOException {
        return new ConfirmedMark(
                onlyCopy ? List.of(markFile, spareMarkFile) : List.of(markFile),
                survey.confirmed().orElse(LogPosition.NONE),
                onlyCopy);
    }

    /**
     * Lets the cluster go on with this history, at the addresses that its gateways now have. One entry does both: it names
     * the voters, in the first term of a {@link Lineage} after all that this gateway or the given term is in.
     */
    public void beginLineage(Collection<Address> voters, long knownTerm) throws IOException {
        FolderSurvey survey = survey();
        mend(survey, 0);
        Files.deleteIfExists(votersFile);
        LogSegmentFile.write(
                logs,
                LogEntryProto.newBuilder()
                        .setTerm(Lineage.after(Math.max(knownTerm, latestTerm(survey)), Instant.now()))
                        .setIndex(survey.last().index() + 1)
                        .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                                .addAllPeers(Voters.peers(voters).stream()
                                        .map(RaftPeer::getRaftPeerProto)
                                        .toList()))
                        .build());
        clearDoubt();
    }

    /** Moves away a history that the cluster has given up. Nothing reads it again. */
    public void abandon() throws IOException {
        if (!survey().last().equals(LogPosition.NONE)) {
            Path aside = Files.createTempDirectory(root.getParent(), "abandoned-");
            DurableFiles.rename(root, aside.resolve(root.getFileName()));
            DurableFiles.sync(root.getParent());
            log.warn("The history that the cluster has given up is now in %s", aside);
        }
    }

    /** Drops the entries beyond both the index and the mark, the newest first. */
    public void dropUnconfirmedAfter(long index) throws IOException {
        FolderSurvey survey = survey();
        long confirmed = survey.confirmed().orElse(survey.last()).index();
        for (LogSegmentFile segment : survey.segments().reversed()) {
            segment.cutAfter(Math.max(index, confirmed));
        }
    }

    /** Keeps the history as it is now, for a {@link CatchUp}. Nothing may be appended meanwhile. */
    void keepForCatchUp(LogPosition confirmed, LogPosition goal) throws IOException {
        endCatchUp();
        CatalogFolder kept = new CatalogFolder(beforeCatchUp);
        // The log comes first, since its start is dropped only after an image has replaced it.
        keepAll(list(logs, "{log_*,raft-meta.conf}"), kept.logs);
        keepAll(ImageFile.allIn(images).stream().map(ImageFile::path).toList(), kept.images);
        ConfirmedMark.write(kept.markFile, confirmed);
        setCatchUpGoal(goal);
    }

    private static void keepAll(List<Path> files, Path directory) throws IOException {
        DurableFiles.createDirectories(directory);
        for (Path file : files) {
            Path kept = directory.resolve(file.getFileName());
            if (file.getFileName().toString().startsWith("log_inprogress") || !link(kept, file)) {
                DurableFiles.replace(kept, Files.readAllBytes(file));
            }
        }
        DurableFiles.sync(directory);
    }

    /** Gives a finished file a second name, if the file system can. */
    private static boolean link(Path name, Path file) {
        try {
            Files.createLink(name, file);
            return true;
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    /** The kept history counts only while this file is there, and the log does not reach the position in it. */
    void setCatchUpGoal(LogPosition goal) throws IOException {
        ConfirmedMark.write(goalFile, goal);
    }

    /** A goal without a kept history is what a crash leaves at the last step of {@link #undoCatchUp}. */
    public LogPosition catchUpGoal() throws IOException {
        return Files.notExists(new CatalogFolder(beforeCatchUp).logs)
                ? LogPosition.NONE
                : ConfirmedMark.read(goalFile).orElse(LogPosition.NONE);
    }

    LogPosition givenUpGoal() throws IOException {
        return ConfirmedMark.read(givenUpFile).orElse(LogPosition.NONE);
    }

    void endCatchUp() throws IOException {
        if (Files.deleteIfExists(goalFile)) {
            DurableFiles.sync(beforeCatchUp);
        }
        if (Files.exists(beforeCatchUp)) {
            MoreFiles.deleteRecursively(beforeCatchUp, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Goes back to the history from before an unfinished {@link CatchUp}, and moves away the part that had arrived. */
    public void undoCatchUp() throws IOException {
        CatalogFolder kept = new CatalogFolder(beforeCatchUp);
        FolderSurvey survey = survey();
        FolderSurvey before = kept.survey();
        LogPosition goal = catchUpGoal();
        if (!survey.last().reaches(goal) && !before.last().equals(LogPosition.NONE)) {
            kept.saveTerm(Math.max(goal.term(), Math.max(latestTerm(survey), kept.latestTerm(before))));
            giveUpGoal();
            presumeCutIfUnmarked(before);
            ConfirmedMark.write(markFile, before.confirmed().orElse(LogPosition.NONE));
            moveHistoryAway();
            DurableFiles.rename(kept.logs.getParent(), logs.getParent());
        }
        endCatchUp();
    }

    /** Keeps the goal as a known commit, before it is dropped or replaced. */
    void giveUpGoal() throws IOException {
        ConfirmedMark.write(givenUpFile, catchUpGoal().max(givenUpGoal()));
    }

    /** Where the history ended when it was kept for a {@link CatchUp}. */
    LogPosition catchUpStart() throws IOException {
        return new CatalogFolder(beforeCatchUp).survey().last();
    }

    /** Whether the history that was kept for a {@link CatchUp} lacks confirmed changes, or has lost its mark. */
    boolean catchUpBeganCut() throws IOException {
        FolderSurvey kept = new CatalogFolder(beforeCatchUp).survey();
        return kept.confirmed().isEmpty() || kept.lacksConfirmed();
    }

    /** Makes the folder empty again, if a {@link CatchUp} that began so is unfinished. */
    public void dropFragment() throws IOException {
        if (!survey().last().reaches(catchUpGoal()) && catchUpStart().equals(LogPosition.NONE)) {
            doubt("it has given up the part of the catalog that it had been sent");
            giveUpGoal();
            moveHistoryAway();
            endCatchUp();
        }
    }

    private void moveHistoryAway() throws IOException {
        Path group = requireNonNull(logs.getParent());
        if (Files.exists(group)) {
            Path aside = Files.createTempDirectory(root.getParent(), "abandoned-");
            DurableFiles.sync(root.getParent());
            DurableFiles.rename(group, aside.resolve(group.getFileName()));
            log.warn("The part of the history that this gateway had been sent is now in %s", aside);
        }
    }

    /** Records a reason to think that the folder is older than what this gateway has confirmed. */
    public void doubt(String reason) throws IOException {
        DurableFiles.replace(doubtFile, reason.getBytes(UTF_8));
    }

    public Optional<String> doubt() throws IOException {
        return Files.notExists(doubtFile)
                ? Optional.empty()
                : Optional.of(new String(Files.readAllBytes(doubtFile), UTF_8));
    }

    public void clearDoubt() throws IOException {
        Files.deleteIfExists(doubtFile);
        DurableFiles.sync(root);
    }

    /** Syncs the log's directory, which Ratis never does, as it must be after the term or the vote was saved. */
    public void syncNames() throws IOException {
        DurableFiles.sync(logs);
    }

    /** Syncs the log's directory if a segment has been made or renamed since the last call. */
    synchronized void syncNewSegments() throws IOException {
        Set<Path> names = Set.copyOf(list(logs, "log_*"));
        if (!names.equals(syncedNames)) {
            syncNames();
            syncedNames = names;
        }
    }

    private void keepCasualties(FolderSurvey survey) throws IOException {
        List<Path> casualties = survey.casualties();
        if (casualties.isEmpty()) {
            return;
        }
        // The name stays the same if mending has to be tried again, so that copies do not pile up.
        Path aside = root.resolveSibling(
                "damaged-" + survey.last().term() + "_" + survey.last().index());
        DurableFiles.createDirectories(aside);
        for (Path file : casualties) {
            Path copy = aside.resolve(file.getFileName());
            if (Files.notExists(copy)) {
                DurableFiles.replace(copy, Files.readAllBytes(file));
            }
        }
        log.warn(
                "The catalog in %s is damaged. What can be read of it is kept, and these files are now in %s: %s",
                root, aside, casualties.stream().map(Path::getFileName).toList());
    }

    /** Deletes what writes that failed, and images that never arrived whole, have left behind. */
    private void deleteLeftovers() throws IOException {
        for (Path directory : List.of(logs, images, logs.resolveSibling("tmp"))) {
            for (Path leftover : list(directory, "{draft-*,snapshot-*}")) {
                MoreFiles.deleteRecursively(leftover, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
    }

    private long latestTerm(FolderSurvey survey) throws IOException {
        Matcher saved = TERM.matcher(Files.notExists(termFile) ? "" : Files.readString(termFile, ISO_8859_1));
        return Math.max(
                saved.find() ? Long.parseLong(saved.group(1)) : 0,
                survey.last().max(survey.confirmed().orElse(LogPosition.NONE)).term());
    }

    /** Ratis copies the latest committed entry that names the voters to a file, which has no checksum. */
    private void mendVoters(FolderSurvey survey) throws IOException {
        if (savedVoters(survey).isPresent()) {
            return;
        }
        long committed = survey.confirmed().orElse(LogPosition.NONE).index();
        Optional<LogEntryProto> fromLog = survey.configurations().reversed().stream()
                .filter(entry -> entry.getIndex() <= committed)
                .findFirst();
        if (fromLog.isPresent()) {
            DurableFiles.replace(votersFile, fromLog.get().toByteArray());
        } else {
            Files.deleteIfExists(votersFile);
        }
    }

    /** That file's entry, if the log has it too. If it is older than the log, each voter's id must agree with its address. */
    private Optional<LogEntryProto> savedVoters(FolderSurvey survey) throws IOException {
        if (Files.notExists(votersFile)) {
            return Optional.empty();
        }
        LogEntryProto saved;
        try {
            saved = LogEntryProto.parseFrom(Files.readAllBytes(votersFile));
        } catch (InvalidProtocolBufferException _) {
            return Optional.empty();
        }
        boolean beforeLog = survey.image().isPresent()
                && (survey.segments().isEmpty()
                        || saved.getIndex() < survey.segments().getFirst().start());
        boolean plausible = saved.getConfigurationEntry().getPeersCount() % 2 == 1
                && peers(saved)
                        .allMatch(peer -> peer.getStartupRole() == RaftPeerRole.FOLLOWER
                                && peer.getId().toStringUtf8().replace('~', ':').equals(peer.getAddress()));
        return survey.configurations().contains(saved) || (beforeLog && plausible)
                ? Optional.of(saved)
                : Optional.empty();
    }

    private static Stream<RaftPeerProto> peers(LogEntryProto entry) {
        RaftConfigurationProto voters = entry.getConfigurationEntry();
        return Stream.concat(voters.getPeersList().stream(), voters.getOldPeersList().stream());
    }

    private static List<Path> list(Path directory, String glob) throws IOException {
        List<Path> found = new ArrayList<>();
        if (!Files.notExists(directory)) {
            try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, glob)) {
                paths.forEach(found::add);
            }
        }
        return found;
    }
}
