package dev.weft.simulation.training;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.hash.Hashing;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import dev.weft.simulation.training.world.Arithmetic;
import dev.weft.simulation.training.world.Boot;
import dev.weft.simulation.training.world.Server;
import dev.weft.simulation.training.world.ToyValidator;
import dev.weft.simulation.training.world.World;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.fold.Fingerprint;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.Search;
import dev.weft.training.job.records.Searches;
import dev.weft.training.job.records.Trial;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.version.HoldoutTrend;
import dev.weft.training.version.IterationLoss;
import dev.weft.training.version.LossHistory;
import dev.weft.training.version.Tags;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.Versions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Checks the five promises against what the disks, the network and the catalog really did. */
final class Referee implements World.Witness {
    /**
     * A version as a run without faults would have made it.
     *
     * @param source of the job that made its content
     * @param restores the numbers up to its own that restores have used up
     */
    private record Expected(String fingerprint, Map<Slot, Matrix> state, long source, Set<Long> restores) {}

    private final World world;
    private final SearchReferee searches;
    private final Map<String, SortedMap<Long, Expected>> expectedByModel = new HashMap<>();
    private final Map<FileRef, Expected> byManifest = new HashMap<>();
    private final Map<FileRef, Manifest> manifests = new HashMap<>();

    /** For each file, the disks that synced it and have not deleted it, with their machines. Sabotage is not counted. */
    private final Map<String, Map<String, String>> copies = new HashMap<>();

    private final Map<String, Long> syncedAt = new HashMap<>();
    private final Map<List<Object>, Long> answeredAt = new HashMap<>();
    private final Set<String> destroyed = new HashSet<>();

    /** By file and machine, when a fault last took a copy away. */
    private final Table<String, String, Long> wipedAt = HashBasedTable.create();

    /** For each version that has been probed, by its manifest, whether the latest probe found it readable. */
    private final Map<FileRef, Boolean> foundReadable = new HashMap<>();

    /** The same for each gateway, by its store, of the probes with which it tried to end a job. */
    private final Table<Store, FileRef, Boolean> resultFoundReadable = HashBasedTable.create();

    Referee(World world) {
        this.world = world;
        this.searches = new SearchReferee(world, this);
    }

    @Override
    public void synced(Server server, String file) {
        copies.computeIfAbsent(file, _ -> new HashMap<>()).put(server.id, server.machine);
        syncedAt.putIfAbsent(file, world.now());
    }

    @Override
    public void wroteManifest(FileRef file, Manifest manifest) {
        manifests.put(file, manifest);
        world.scheduler.signal(this);
    }

    /** Signalled under this referee. A commit follows its manifest within moments. */
    BooleanSupplier afterNextManifest() {
        int written = manifests.size();
        return () -> manifests.size() > written;
    }

    @Override
    public void answered(Server caller, String calleeId, long sentAt) {
        answeredAt.merge(List.of(caller, calleeId), sentAt, Math::max);
    }

    @Override
    public void probed(FileRef manifest, boolean readable) {
        foundReadable.put(manifest, readable);
    }

    @Override
    public void probedResult(Store store, FileRef manifest, boolean readable) {
        resultFoundReadable.put(store, manifest, readable);
    }

    @Override
    public void deleted(Server server, String file) {
        if (!copies.containsKey(file)) {
            return;
        }
        world.count("collected copy");
        copies.get(file).remove(server.id);
        if (machinesWith(file) < 2) {
            Snapshot truth = world.consensus.truth();
            world.check(
                    !filesOf(truth, "table/", "job/", "recipe/").contains(file),
                    "Promise 5: source file %s was deleted",
                    file);
            world.check(!filesOf(truth, "").contains(file), "Promise 1: committed file %s was deleted", file);
        }
        noteDestroyed(List.of(file));
    }

    void noteWiped(Server server, List<String> files) {
        files.forEach(file -> wipedAt.put(file, server.machine, world.now()));
        noteDestroyed(files);
    }

    /** Call when these files have gone from a disk. If that was the last copy of one, an error that says so is right. */
    private void noteDestroyed(List<String> files) {
        files.stream()
                .filter(file -> machinesWith(file) >= 2)
                .filter(file -> world.servers.stream().noneMatch(server -> server.disk.has(file)))
                .forEach(destroyed::add);
    }

    boolean isDestroyed(Version version) {
        return isAnyDestroyed(filesOf(version.manifest()));
    }

    boolean namesDestroyedFile(String reason) {
        return destroyed.stream().anyMatch(reason::contains);
    }

    boolean isAnyDestroyed(Collection<String> files) {
        return files.stream().anyMatch(destroyed::contains);
    }

    Set<String> filesOf(Snapshot snapshot, String... prefixes) {
        Set<String> files = new HashSet<>();
        for (String prefix : prefixes) {
            snapshot.scan(prefix)
                    .forEach(entry -> entry.roots().forEach(root -> files.addAll(filesOf(FileRef.parse(root)))));
        }
        return files;
    }

    List<String> filesOf(FileRef root) {
        List<FileRef> children = root.manifest() ? manifests.get(root).children() : List.of();
        return Stream.concat(Stream.of(root.toString()), children.stream().flatMap(child -> filesOf(child).stream()))
                .toList();
    }

    @Override
    public void decided(Boot proposer, Snapshot before, Snapshot after) {
        List<Job> active = Jobs.all(after).stream().filter(Job::isActive).toList();
        Optional<Model> model = Models.find(after, Statements.MODEL);
        world.check(active.size() <= 1, "Promise 4: two jobs train one model");
        for (Job job : active) {
            searches.running(job);
            world.check(
                    model.equals(job.recipe().map(TrainingRecipe::model)),
                    "Promise 3: the model changed under job %d",
                    job.id());
        }
        world.check(
                after.scan("version/").size()
                        == Stream.concat(
                                        Models.all(after).stream().map(each -> Versions.all(after, each)),
                                        active.stream()
                                                .flatMap(job -> job.search().stream()
                                                        .flatMap(search -> search.trials().stream())
                                                        .map(trial -> Searches.versionsOf(after, job, trial))))
                                .mapToInt(List::size)
                                .sum(),
                "Promise 3: a version was committed after its model was dropped");
        for (Job job : Jobs.withTrials(before).stream().filter(Job::isActive).toList()) {
            Model trained = job.recipe().orElseThrow().model();
            trained.options()
                    .validation()
                    .ifPresent(rules -> new CheckReferee(world, this, trained, rules).decided(before, after));
            if (job.trainsTrial()) {
                checkTrial(proposer, before, after, job);
            } else if (job.search().isPresent()) {
                Jobs.find(after, job.id()).ifPresent(ended -> checkAdoption(proposer, before, job, ended));
            }
        }
        for (Model each : Models.all(after)) {
            for (Version version : Versions.all(after, each)) {
                Optional<Version> was = Versions.find(before, each, version.number());
                if (was.filter(old -> old.manifest().equals(version.manifest())).isPresent()) {
                    world.check(
                            was.get().fingerprint().equals(version.fingerprint()),
                            "Promise 3: version %d was changed",
                            version.number());
                    world.check(
                            was.get().equals(version)
                                    || Jobs.activeOn(before, each).isPresent(),
                            "Promise 3: the record of version %d was changed after its job had ended",
                            version.number());
                } else if (version.madeFrom(each.name(), Version.Origin.Kind.TRIAL)
                        .isPresent()) {
                    world.check(
                            byManifest.containsKey(version.manifest()), "Promise 3: no search ended with this trial");
                } else if (version.origin().isPresent()) {
                    world.check(Jobs.activeOn(after, each).isEmpty(), "Promise 4: a version was restored under a job");
                    checkCopy(proposer, before, each, version);
                } else {
                    world.check(active.size() == 1, "Promise 3: a version was committed after its job had ended");
                    active.forEach(job -> checkCommit(proposer, before, job, version));
                }
            }
            checkTags(before, after, each);
        }
        for (Job job : Jobs.all(after)) {
            if (!job.isActive() && Jobs.find(before, job.id()).orElseThrow().isActive()) {
                if (job.search().isPresent()) {
                    searches.ended(job, before, after, model.orElseThrow());
                } else {
                    checkEnd(job, before, after, model.orElseThrow());
                    checkPublication(proposer, job, before, after, model.orElseThrow());
                }
            }
        }
    }

    private void checkTrial(Boot proposer, Snapshot before, Snapshot after, Job trial) {
        Model model = trial.recipe().orElseThrow().model();
        if (Versions.all(before, model).isEmpty()) {
            // A leader whose best version is lost begins anew.
            expectedByModel.remove(model.id());
        }
        for (Version version : Versions.all(after, model)) {
            if (!byManifest.containsKey(version.manifest())) {
                checkCommit(proposer, before, trial, version);
                searches.committed(trial, version);
            }
        }
    }

    /** The best trial of a search that has just ended, which may be let go in the same change. */
    private void checkAdoption(Boot proposer, Snapshot before, Job search, Job ended) {
        ended.ending().flatMap(Job.Ending::version).filter(search::hasMade).ifPresent(version -> {
            checkSaved(proposer, before, version);
            Trial winner = ended.search().flatMap(Search::winner).orElseThrow();
            Expected best = Searches.versionsOf(before, search, winner).stream()
                    .filter(kept ->
                            kept.number() == version.origin().orElseThrow().version())
                    .map(kept -> byManifest.get(kept.manifest()))
                    .findFirst()
                    .orElseThrow();
            world.check(best.fingerprint.equals(version.fingerprint()), "Promise 3: a trial was given other bits");
            SortedMap<Long, Expected> history = expectedByModel.computeIfAbsent(
                    search.recipe().orElseThrow().model().id(), _ -> new TreeMap<>());
            Set<Long> passedOver = new HashSet<>();
            if (!history.isEmpty() && history.lastKey() > 0) {
                passedOver.addAll(history.lastEntry().getValue().restores);
                LongStream.rangeClosed(history.lastKey() + 1, version.number()).forEach(passedOver::add);
            }
            history.put(version.number(), new Expected(best.fingerprint, best.state, best.source, passedOver));
            byManifest.put(version.manifest(), history.get(version.number()));
        });
    }

    /**
     * Looks at the disks. Only a fault since a file was written excuses a missing copy. A version that takes files over counts their
     * copies anew, so there the fault must have followed its own manifest.
     */
    private void checkRealCopies(Version version, long saved) {
        // A restore knowingly goes on from a history that is lost.
        for (String file : FileRef.names(
                VersionManifest.parse(manifests.get(version.manifest())).stateFiles())) {
            long counted = version.origin().isPresent() ? saved : syncedAt.get(file);
            long machines = world.servers.stream()
                    .filter(server ->
                            server.disk.has(file) || wipedAt.row(file).getOrDefault(server.machine, -1L) >= counted)
                    .map(server -> server.machine)
                    .distinct()
                    .count();
            world.check(
                    machines >= 2,
                    "Promise 1: version %d has file %s, which is really on %d machines",
                    version.number(),
                    file,
                    machines);
        }
    }

    private void checkSaved(Boot proposer, Snapshot before, Version version) {
        world.log("version %d is committed by %s", version.number(), proposer.server);
        for (String file : filesOf(version.manifest())) {
            world.check(
                    machinesWith(file) >= 2,
                    "Promise 1: version %d has file %s on %d machines",
                    version.number(),
                    file,
                    machinesWith(file));
        }
        long saved = syncedAt.get(version.manifest().toString());
        checkRealCopies(version, saved);
        List<Member> members = Member.allIn(before);
        long inTouch = members.stream()
                .filter(member -> answeredAt.getOrDefault(List.of(proposer.server, member.id()), -1L) >= saved)
                .count();
        world.check(
                inTouch > members.size() / 2,
                "Promise 4: %d of %d nodes committed version %d",
                inTouch,
                members.size(),
                version.number());
    }

    /** A version that was restored or cloned. */
    private void checkCopy(Boot proposer, Snapshot before, Model model, Version version) {
        checkSaved(proposer, before, version);
        Version.Origin origin = version.origin().orElseThrow();
        SortedMap<Long, Expected> history = expectedByModel.computeIfAbsent(model.id(), _ -> new TreeMap<>());
        if (!origin.model().equals(model.name())) {
            // The original may have been replaced since the statement chose it, so it is known by its manifest.
            Expected original = byManifest.get(version.manifest());
            world.check(
                    original.fingerprint.equals(version.fingerprint()),
                    "Promise 3: a clone has other bits than its original");
            Optional<Long> best = version.trend().map(HoldoutTrend::bestVersion);
            world.check(
                    Versions.all(before, model).isEmpty()
                            && version.number() == origin.version()
                            && history.keySet().stream()
                                    .allMatch(earlier -> best.equals(Optional.of(earlier))
                                            || version.unchecked().contains(earlier)),
                    "Promise 3: a clone starts with more than its original's version and the best before that");
            history.put(version.number(), original);
            return;
        }
        Expected original = history.get(origin.version());
        world.check(
                version.number() == history.lastKey() + 1,
                "Promise 3: restored version %d is not the next",
                version.number());
        world.check(
                original.fingerprint.equals(version.fingerprint()),
                "Promise 3: version %d restores other bits",
                version.number());
        Set<Long> restores = Sets.union(history.lastEntry().getValue().restores, Set.of(version.number()))
                .immutableCopy();
        history.put(version.number(), new Expected(original.fingerprint, original.state, original.source, restores));
        byManifest.put(version.manifest(), history.get(version.number()));
    }

    private void checkTags(Snapshot before, Snapshot after, Model model) {
        Tags tags = Tags.of(after, model);
        tags.versions()
                .forEach((tag, version) -> world.check(
                        Versions.find(after, model, version).isPresent(),
                        "Promise 2: the version of tag %s is gone",
                        tag));
        long was = Tags.of(before, model).published().orElse(-1L);
        long is = tags.published().orElse(-1L);
        world.check(
                is == was
                        || Versions.find(after, model, is)
                                        .orElseThrow()
                                        .origin()
                                        .map(Version.Origin::version)
                                        .orElse(is)
                                > 0,
                "Untrained weights were published");
        world.check(is >= was, "Promise 2: the tag published went back from %d to %d", was, is);
        world.check(
                is == was || (Jobs.activeOn(after, model).isEmpty() && is == Versions.latestNumber(after, model)),
                "Promise 2: checkpoint %d was published",
                is);
    }

    /** Faults may keep a result that has to be judged from being published, but must never let one through. */
    private void checkPublication(Boot proposer, Job job, Snapshot before, Snapshot after, Model model) {
        Job.Ending ending = job.ending().orElseThrow();
        Optional<Version> incumbent = Versions.published(before, model);
        boolean moved =
                !Tags.of(before, model).published().equals(Tags.of(after, model).published());
        boolean eligible = ending.error().isEmpty()
                && !job.terms().unpublished()
                && ending.version()
                        .filter(last -> last.job() == job.id() && last.number() > 0)
                        .isPresent();
        boolean judged = eligible && model.options().validation().isPresent();
        boolean worse = judged
                && isTooBad(
                        ending.version().orElseThrow(),
                        incumbent,
                        Jobs.find(before, job.id()).orElseThrow());
        boolean beatsLostIncumbent = judged
                && incumbent
                        .filter(lost -> isAnyDestroyed(filesOf(lost.manifest())))
                        .filter(lost -> passesOnRowsOf(lost, ending.version().orElseThrow(), model))
                        .isPresent()
                && !isTooBad(
                        ending.version().orElseThrow(),
                        Optional.empty(),
                        Jobs.find(before, job.id()).orElseThrow());
        boolean mustEnd = job.stopping() || job.terms().deadline().isPresent();
        boolean excused =
                judged ? job.stopping() || !destroyed.isEmpty() : eligible && mustEnd && couldNotBeRead(ending);
        world.check(
                moved == ending.published()
                        && moved == ending.unpublishedBecause().isEmpty(),
                "Job %d misreports its publication",
                job.id());
        world.check(
                moved == (eligible && !worse) || (!moved && excused) || (moved && beatsLostIncumbent),
                "Promise 2: job %d is wrongly published or withheld: %s",
                job.id(),
                ending.unpublishedBecause());
        world.check(
                !moved
                        || judged
                        || Boolean.TRUE.equals(resultFoundReadable.get(
                                proposer.store, ending.version().orElseThrow().manifest())),
                "Promise 2: job %d published a version that its gateway's last probe had not found readable",
                job.id());
        world.count(moved ? "published job" : worse ? "withheld job" : "unpublished job");
        if (ending.version()
                .filter(last -> last.job() == job.id() && last.origin().isPresent())
                .isPresent()) {
            world.count("restored best");
        }
    }

    /** Whether a result is no better than a constant, or worse than the published version, by itself or with the declines before it. */
    boolean isTooBad(Version result, Optional<Version> incumbent, Job job) {
        TrainingRecipe recipe = job.recipe().orElseThrow();
        long tonight = Long.parseLong(recipe.source().snapshot());
        float loss = ToyValidator.loss(result, tonight);
        if (loss >= ToyValidator.LOSS_OF_A_CONSTANT) {
            return true;
        }
        if (incumbent.isEmpty()) {
            return false;
        }
        Version published = incumbent.get();
        double margin = recipe.model().options().publishing().margin();
        float rise = loss / ToyValidator.loss(published, tonight);
        long earlier = expectedByModel.get(recipe.model().id()).get(published.number()).source;
        return declinesTooFar(published, rise, margin)
                || LongStream.of(tonight, earlier)
                        .anyMatch(source -> ToyValidator.loss(result, source)
                                > ToyValidator.loss(published, source) * (1 + margin));
    }

    /** A lost version can be compared only on its own rows. */
    private boolean passesOnRowsOf(Version lost, Version result, Model model) {
        long source = expectedByModel.get(model.id()).get(lost.number()).source;
        double margin = model.options().publishing().margin();
        float loss = ToyValidator.loss(result, source);
        float recorded = ToyValidator.loss(lost, source);
        return loss <= recorded * (1 + margin) && !declinesTooFar(lost, loss / recorded, margin);
    }

    /** A trial gets no margin. */
    boolean beatsRecordOf(Version lost, Version trial, Model model) {
        long source = expectedByModel.get(model.id()).get(lost.number()).source;
        return ToyValidator.loss(trial, source) < ToyValidator.loss(lost, source);
    }

    private static boolean declinesTooFar(Version published, float rise, double margin) {
        return rise > 1 && (1 + published.standing().decline()) * rise - 1 > 3 * margin;
    }

    /** Whether a result was probed in vain. If it is called lost, the file that is named must really be gone. */
    private boolean couldNotBeRead(Job.Ending ending) {
        FileRef result = ending.version().orElseThrow().manifest();
        String reason = ending.unpublishedBecause().orElse("");
        return !foundReadable.getOrDefault(result, true)
                && (!reason.contains("has lost every copy")
                        || filesOf(result).stream().filter(destroyed::contains).anyMatch(reason::contains));
    }

    private void checkCommit(Boot proposer, Snapshot before, Job job, Version version) {
        checkSaved(proposer, before, version);
        Model model = job.recipe().orElseThrow().model();
        SortedMap<Long, Expected> history = expectedByModel.computeIfAbsent(model.id(), _ -> new TreeMap<>());
        if (Versions.find(before, model, version.number()).isPresent()) {
            world.count("restored version");
        } else {
            world.count("committed version");
            world.check(
                    history.isEmpty() || history.lastKey() < version.number(),
                    "Promise 3: version %d was committed twice, or out of order",
                    version.number());
            history.put(version.number(), compute(job, history, version.number()));
        }
        byManifest.put(version.manifest(), history.get(version.number()));
        world.check(
                history.get(version.number()).fingerprint.equals(version.fingerprint()),
                "Promise 3: version %d has other bits than a run without faults",
                version.number());
    }

    private void checkEnd(Job job, Snapshot before, Snapshot snapshot, Model model) {
        long latest = Versions.latestNumber(snapshot, model);
        Optional<String> error = job.ending().orElseThrow().error();
        world.count(error.isPresent() ? "failed job" : job.stopping() ? "stopped job" : "finished job");
        world.log("job %d ends at version %d", job.id(), latest);
        if (error.isPresent()) {
            world.check(namesDestroyedFile(error.get()), "Job %d failed: %s", job.id(), error.get());
            // No version can stand in for a source or an encoding.
            boolean lostInput = filesOf(before, "job/", "recipe/", "model/").stream()
                    .anyMatch(file -> destroyed.contains(file) && error.get().contains(file));
            boolean outOfTime = latest == job.terms().startVersion()
                    && job.terms()
                            .deadline()
                            .filter(end -> end.minusMillis(2)
                                    .isBefore(job.ending().orElseThrow().at()))
                            .isPresent();
            world.check(
                    lostInput || outOfTime || !canBeComputedAgain(snapshot, model),
                    "Job %d gave up, though an earlier version is whole",
                    job.id());
            if (!lostInput
                    && !outOfTime
                    && Versions.all(snapshot, model).stream()
                            .anyMatch(version -> !isAnyDestroyed(filesOf(version.manifest())))) {
                world.count("job lost behind a restore or a gap");
            }
        } else if (job.terms().target().isPresent()) {
            long target = job.terms().target().getAsLong();
            boolean early = Versions.latest(snapshot, model)
                    .flatMap(Version::trend)
                    .filter(HoldoutTrend::stopped)
                    .isPresent();
            world.check(
                    job.stopping() || early ? latest <= target : latest == target,
                    "Promise 3: job %d ended at version %d, not %d",
                    job.id(),
                    latest,
                    target);
        }
    }

    /** Whether some version is whole, and the kept ones after it follow from it by iterations whose recipes are all known. */
    private boolean canBeComputedAgain(Snapshot snapshot, Model model) {
        long startOfNext = -1;
        for (Version version : Versions.all(snapshot, model).reversed()) {
            if (startOfNext > version.number()) {
                return false;
            }
            if (!isAnyDestroyed(filesOf(version.manifest()))) {
                return true;
            }
            if (version.origin().isPresent()) {
                return false;
            }
            startOfNext = Versions.recipeOf(snapshot, model, version).after();
        }
        return false;
    }

    /** Reads a whole version as a query would. */
    void checkContent(Store store, Model model, Version version) {
        VersionManifest versionManifest = VersionManifest.read(store, version.manifest());
        Expected wanted = expectedByModel.get(model.id()).get(version.number());
        wanted.state.forEach((slot, expected) -> {
            Rect whole = Rect.of(expected.rows(), expected.cols());
            Matrix read = Arithmetic.zeros(whole);
            versionManifest.read(store, slot, whole, read);
            world.check(
                    read.data().mismatch(expected.data()) < 0,
                    "Promise 2: %s of version %d reads wrongly",
                    slot,
                    version.number());
        });
        List<IterationLoss> losses = new ArrayList<>();
        for (LossHistory.Segment segment : versionManifest.history().segments()) {
            if (destroyed.contains(segment.file().toString())) {
                // Losses are not computed again, so once all three copies have been destroyed only the rest can be
                // checked.
                LongStream.rangeClosed(segment.firstIteration(), segment.lastIteration())
                        .filter(iteration -> !wanted.restores.contains(iteration))
                        .forEach(iteration -> losses.add(new IterationLoss(iteration, 0, 0)));
            } else {
                losses.addAll(segment.read(store));
            }
        }
        losses.addAll(versionManifest.history().recent());
        world.check(
                losses.stream()
                        .map(IterationLoss::iteration)
                        .toList()
                        .equals(LongStream.rangeClosed(1, version.number())
                                .filter(iteration -> !wanted.restores.contains(iteration))
                                .boxed()
                                .toList()),
                "Promise 3: the history of version %d does not have each iteration once",
                version.number());
    }

    private Expected compute(Job job, SortedMap<Long, Expected> history, long version) {
        TrainingRecipe recipe = job.recipe().orElseThrow();
        long source = Long.parseLong(recipe.source().snapshot());
        long parent = history.isEmpty() ? -1 : history.lastKey();
        Step step = recipe.model().program().step(version);
        Map<Slot, Matrix> state = new LinkedHashMap<>();
        long fingerprint = 0;
        for (Slot slot : step.state().keySet()) {
            Rect whole = step.operators().get(step.state().get(slot)).shape().whole();
            Matrix values = parent < 0
                    ? Arithmetic.zeros(whole)
                    : history.get(parent).state.get(slot);
            for (long iteration = parent + 1; iteration <= version; iteration++) {
                values = Arithmetic.update(
                        slot, whole, values, iteration == 0 ? 0 : Arithmetic.batch(source, iteration));
            }
            state.put(slot, values);
            fingerprint += Fingerprint.of(
                    values,
                    Hashing.farmHashFingerprint64()
                            .hashString(slot.toString(), UTF_8)
                            .asLong(),
                    0,
                    0);
        }
        return new Expected(
                HexFormat.of().toHexDigits(fingerprint),
                state,
                source,
                parent < 0 ? Set.of() : history.get(parent).restores);
    }

    private long machinesWith(String file) {
        return copies.getOrDefault(file, Map.of()).values().stream().distinct().count();
    }
}
