# Sourced by ./weft test, whose $root, $build, maven, build_if_stale and fail it uses, as it does checks/checks.sh.
#
# Maven tests a module only after all that it depends on, and skips it if one of those fails. So everything is compiled
# once, and the suite then runs as independent parts, each a Maven run with a log of its own, several at a time.
#
#   WEFT_TEST_PARTS   how many parts run at once (default: what the cores and the memory allow)
#   WEFT_TEST_PORTS   where clusters may listen (default: 10000-19999)
#   WEFT_TEST_DIR     where their files go (default: the temporary folder)

logs=$build/test-logs

# Each module is a part, and so is each package of the acceptance tests. A part runs its classes in one JVM and in the order of their
# names, so the same classes share a cluster in the same order in every run. An acceptance test that is named here is a part by itself.
# The parts that are named here start first, and are listed from the longest on. The others take under a minute.
long_parts=(HostileClientsTest acceptance-tables acceptance-commands AttachedCatalogsTest AttachedSourcesTest StoreFaultsTest ChangingModelsTest acceptance-lake acceptance-feed acceptance-models PromisesTest StagedSourcesTest
    cluster OperatorTest LoadTest GuardedClusterTest UpgradeTest TrainingPromisesTest acceptance-programs acceptance-security ModelContentsTest
    acceptance-analysts testing-simulation DurabilityTest acceptance-exchange ScriptsTest UnattendedTest HungryQueriesTest
    OtherPeoplesFilesTest acceptance-documents StuckWorkTest ExtremeArgumentsTest NodeOptionsTest WorkerLossTest LostDisksTest
    SickAndAbsentNodesTest TeamsTest PlantedSecretTest SearchTest acceptance-operations SharingTest core-executor FullHeapTest WideValuesTest TroubledNodesTest FeedFaultsTest SmallNodesTest
    MillionFilesTest UpkeepTest MountedDiskTest BadDayTest acceptance-storage acceptance-console training core-tensor ArchiveTest IdleMemoryTest)

# ./weft test quick leaves out these unit tests, which take longer than about fifteen seconds, and the acceptance and fuzz modules.
# Whatever starts, stops or damages real gateways is among them.
slow_unit_tests=('*GatewayTest' GatewayChaosTest GatewayDiskTest GatewayFailureTest FoundingTest FailedStepsTest RunningClusterTest CatalogRecoveryTest
    DamagedCatalogTest CatalogFolderTest ReplicaTest VoteRaceTest GrowthTest '*SimulationTest' StoreNodeTest FullHeapExitTest
    UniformBatchesTest ClusterFeedsTest 'TableCommitterTest#writesThatQueueWithoutAMajorityGiveUpTogether' ExecutorTest ShortOfMemoryTest
    EncryptedLinkTest PlannerTest FuzzTest HugeMatrixTest WarmUpTest SameBitsTest MatrixFunctionsTest StandardNetworkTest
    GradientTest CuttersTest FramesTest AnyOrderSumsTest DealtTurnsTest SickNodesTest GroupUpkeepTest GroupBalancerTest RebalancingTest
    Int8PrecisionTest KeyedPlansTest TrinoOverridesTest CredentialsTest ArchiveWriterTest)

# Installs what the given test files need. A few train on Fashion-MNIST, open the console in Chromium, or run Trino's npm or Python client.
install_tools_for() {
    local missing=() needs_npm=
    if grep -q 'fashion-mnist' "$@"; then
        [ -d /usr/share/datasets/fashion-mnist ] || missing+=(dataset-fashion-mnist)
    fi
    if grep -q 'new Browser(' "$@"; then
        [ -x /usr/bin/chromium ] && [ -x /usr/bin/chromedriver ] || missing+=(chromium chromium-driver)
    fi
    if grep -q 'run-sql\.js' "$@"; then
        needs_npm=1
        command -v npm >/dev/null || missing+=(npm)
    fi
    install_packages "${missing[@]}"
    if grep -q 'S3Server\|SharedLake' "$@"; then install_libraries testing/acceptance/src/test/s3proxy; fi
    if grep -q 'SharedLake' "$@"; then install_libraries testing/faults/models; fi
    if grep -q 'build/python' "$@"; then install_python; fi
    if [ -n "$needs_npm" ]; then
        (cd "$root/testing/acceptance/src/test/node" && { npm ls >/dev/null 2>&1 || npm install --ignore-scripts --no-audit --no-fund; })
    fi
}

# Fetches the jars of a program that tests start, which a Maven project of its own names.
install_libraries() {
    [ -d "$root/$1/target/dependency" ] || maven -q -f "$1" org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies
}

# Makes build/python from conda-forge. On a machine that has no installer for it, the tests of Python are skipped.
install_python() {
    local installer packages=(trino-python-client sqlalchemy pandas pyarrow polars ibis-framework-core pip setuptools mypy)
    [ "$(cat "$build/python/packages" 2>/dev/null)" != "${packages[*]}" ] || return 0
    installer=$(command -v micromamba mamba conda | head -n 1) || true
    if [ -z "$installer" ]; then
        echo "weft: the tests of the Python client are skipped; they need micromamba, mamba or conda" >&2
        return 0
    fi
    echo "weft: installing from conda-forge what the tests need: ${packages[*]}" >&2
    rm -rf "$build/python"
    "$installer" create --quiet --yes --prefix "$build/python" --override-channels --channel conda-forge "${packages[@]}"
    echo "${packages[*]}" >"$build/python/packages"
}

# Prints the source files of the classes that a list in Maven's syntax names, such as MatrixTest,Gateway*,LoadTest#csv.
test_files() {
    local patterns pattern
    IFS=, read -ra patterns <<<"$1"
    for pattern in "${patterns[@]}"; do
        [[ $pattern != !* ]] || continue
        pattern=${pattern%%#*}
        pattern=${pattern%.java}
        (cd "$root" && find {*,*/*}/src/test/java -name "${pattern##*[./]}.java" | grep .) || fail "no test class is named $pattern"
    done
}

# How many parts fit on this machine, if each keeps so many cores and gigabytes busy.
parts_at_once() {
    local by_cores by_memory parts
    by_cores=$(($(nproc 2>/dev/null || echo 4) / $1))
    by_memory=$(($(awk '/^MemAvailable/ { print int($2 / 1048576) }' /proc/meminfo 2>/dev/null || echo 8) / $2))
    parts=$((by_cores < by_memory ? by_cores : by_memory))
    echo $((parts < 1 ? 1 : parts > 10 ? 10 : parts))
}

# Runs a command in the background, as soon as fewer than $width parts are running.
start_command() {
    local name=$1
    shift
    while (($(parts_running) >= width)); do sleep 1; done
    touch "$logs/$name.running"
    (
        local began=$SECONDS verdict=ok
        "$@" >"$logs/$name.log" 2>&1 || verdict=FAILED
        printf '%-6s %4d s  %s\n' $verdict $((SECONDS - began)) "$name" | tee -a "$logs/parts.txt"
        rm "$logs/$name.running"
    ) &
}

# Surefire deletes its temporary folder when a run ends. Parts that test the same module must therefore not share one, or the part that
# ends takes away the files from which another is just starting its JVM.
start_part() {
    local name=$1 maven_launcher=
    shift
    # Linux shares the processors among sessions, and each node has one. So a part whose clusters live in its own JVM needs one too.
    [[ $* == *testing/acceptance* ]] || ! command -v setsid >/dev/null || maven_launcher='setsid -w'
    start_command "$name" maven --no-transfer-progress "-DtempDir=surefire-$name" "$@"
}

# Goes by files, because the id of a part that has ended may soon be another process's.
parts_running() {
    find "$logs" -name '*.running' | wc -l
}

# The compile phase does nothing here, but without it Maven would not find the other modules' classes.
start_tests() {
    local name=$1 classes=$2
    shift 2
    # Maven itself has little to do here, and would spend most of its time in the optimizing compiler. The tests' JVM is not affected.
    local -x MAVEN_OPTS="-XX:TieredStopAtLevel=1 ${MAVEN_OPTS:-}"
    start_part "$name" compile surefire:test -Dmaven.main.skip -Dmaven.resources.skip "-Dtest=$classes" \
        "-Dtest.tmp=$WEFT_TEST_DIR" "$@"
}

classes_in() {
    (cd "$1" && find dev -name '*Test.java' | paste -sd,)
}

start_all_parts() {
    local file module class part
    local -A classes=() modules=()
    for file in $(test_files '*Test'); do
        module=${file%/src/test/java/*}
        class=${file#*/src/test/java/}
        part=${module/\//-}
        if [ "$module" = testing/acceptance ]; then
            part=$(basename "$class" .java)
            [[ " ${long_parts[*]} " == *" $part "* ]] || part=acceptance-$(basename "$(dirname "$class")")
        fi
        classes[$part]+=,$class
        modules[$part]=$module
    done
    for part in $(printf '%s\n' "${long_parts[@]}" "${!classes[@]}" | awk '!seen[$0]++'); do
        start_tests "$part" "${classes[$part]#,}" -pl "${modules[$part]}" -am
    done
    start_command checks run_checks
    start_part format spotless:check
}

# Nodes detach from their parents, but every process of this run has the run's folder in its environment.
processes_of_this_run() {
    grep -lszxF "WEFT_TEST_DIR=$WEFT_TEST_DIR" /proc/[0-9]*/environ | cut -d/ -f3 || true
}

clean_up() {
    local pid
    export -n WEFT_TEST_DIR
    for pid in $(jobs -pr) $(processes_of_this_run); do kill -9 "$pid" 2>/dev/null || true; done
    rm -rf "$WEFT_TEST_DIR"
}

# Prints each test that failed, with the first lines of its message and its own line in the stack. A build server may keep only the
# end of a long output.
failures_in_short() {
    awk '/^\[ERROR\] .* <<< (FAILURE|ERROR)!$/ && !/Tests run:/ { print; lines = 5; unplaced = 1; next }
        /^\[[A-Z]+\]/ { lines = unplaced = 0 }
        /^\tat dev\.weft\..*Test\.java:/ && unplaced { print; unplaced = 0 }
        /^\tat / { lines = 0 }
        lines > 0 && NF { print; lines-- }' "$logs"/*.log | cut -c1-240
}

# Prints what failed, and last the count. A part that failed without a failing test, by a crash, say, counts as one.
# The test of a known bug counts as skipped.
report() {
    local passed skipped known why= failed=0 name count
    for name in $(awk '$1 == "FAILED" { print $NF }' "$logs/parts.txt"); do
        printf '\n--- %s (all of it is in %s)\n' "$name" "${logs#"$root"/}/$name.log"
        grep -av '^\[INFO\]\|^WARNING\|\sat \(org\.junit\|java\.base\|org\.apache\.maven\|org\.codehaus\)' "$logs/$name.log" | tail -n 150 | cut -c1-400
        count=$(awk -F'[ ,]+' '/^\[ERROR\] Tests run:.*Skipped: [0-9]+$/ { sum += $6 + $8 } END { print sum + 0 }' "$logs/$name.log")
        failed=$((failed + (count > 0 ? count : 1)))
    done
    if ((failed > 0)); then
        (cd "$WEFT_TEST_DIR" && find . -type f \( -path '*/logs/*' -o -name '*.jsonl' \) -print0 |
            tar --null -T - -czf "$logs/nodes.tar.gz") || true
        printf '\nThe logs of the nodes are in %s. What failed, in short:\n' "${logs#"$root"/}/nodes.tar.gz"
        failures_in_short
    fi
    passed=$(awk -F'[ ,]+' '/^\[[A-Z]+\] Tests run:.* -- in / { sum += $4 - $6 - $8 - $10 } END { print sum + 0 }' "$logs"/*.log)
    skipped=$(awk -F'[ ,]+' '/^\[[A-Z]+\] Tests run:.* -- in / { sum += $10 } END { print sum + 0 }' "$logs"/*.log)
    known=$(awk '/\[KNOWN BUG\] / { sum++ } END { print sum + 0 }' "$logs"/*.log)
    ((skipped == 0)) || why=" ($known for known bugs, and $((skipped - known)) that cannot run on this machine)"
    echo "$passed passed, $failed failed, $skipped skipped$why"
    ((passed + skipped > 0 && failed == 0))
}

# Readies what the given test files need, and no more. Only acceptance tests start the built product.
prepare_for() {
    (cd "$root" && install_tools_for "$@")
    if [[ $* == *testing/acceptance/* ]]; then
        build_if_stale
        WEFT_HOME=$(readlink -f "$build/current")
        export WEFT_HOME
    fi
}

# The modules of some test files, which are given one to a line.
modules_of() {
    sed 's|/src/test/.*||' <<<"$1" | sort -u
}

# Running one quick test makes Maven fetch what it needs for testing now, and not in several parts at once.
compile_tests() {
    echo "weft: testing, with up to $width parts at once (the logs are in ${logs#"$root"/})"
    maven --no-transfer-progress -T1C test -Dtest=MatrixTest "$@" >"$logs/compile.txt" 2>&1 || {
        grep -m 40 '^\[ERROR\]\|^\[WARNING\].*\.java' "$logs/compile.txt" || true
        echo "0 passed, 1 failed"
        exit 1
    }
}

start_everything() {
    # A part with a cluster keeps about three cores and 8 GB busy.
    width=${WEFT_TEST_PARTS:-$(parts_at_once 3 8)}
    install_checks
    compile_tests
    start_all_parts
}

start_quick_tests() {
    local files=$1 module
    width=${WEFT_TEST_PARTS:-$(parts_at_once 1 2)}
    compile_tests -pl "$(modules_of "$files" | paste -sd,)" -am
    for module in $(modules_of "$files"); do
        start_tests "${module/\//-}" "$(classes_in "$root/$module/src/test/java")$(printf ',!%s' "${slow_unit_tests[@]}")" -pl "$module" -am
    done
    wait
    awk '/Tests run:.* s -- in / && $(NF - 4) > 20 { print "slow:  " $NF " took " $(NF - 4) " s; see slow_unit_tests in testing/suite.sh" }' "$logs"/*.log
}

# One Maven run compiles the modules of the chosen classes and those that they depend on, and then runs the classes.
start_chosen_tests() {
    local files=$1 classes=$2
    shift 2
    width=1
    echo "weft: testing (the log is in ${logs#"$root"/})"
    start_part chosen test -pl "$(modules_of "$files" | paste -sd,)" -am "-Dtest=$classes" "-Dtest.tmp=$WEFT_TEST_DIR" "$@"
}

run_suite() {
    local files start
    case ${1:-} in
        '') start=start_everything files=$(test_files '*Test') ;;
        quick) start=start_quick_tests files=$(test_files '*Test' | grep -v '^testing/\(acceptance\|fuzz\)/') ;;
        *) start=start_chosen_tests files=$(test_files "$1") ;;
    esac
    prepare_for $files
    rm -rf "$logs"
    mkdir -p "$logs" "${WEFT_TEST_DIR:=${TMPDIR:-/tmp}}"
    WEFT_TEST_DIR=$(mktemp -d "$WEFT_TEST_DIR/weft-test-XXXXXX")
    export WEFT_TEST_DIR WEFT_TEST_KEEP=1
    trap clean_up EXIT
    $start "$files" "$@"
    wait
    report
}
