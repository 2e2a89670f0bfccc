# shellcheck shell=bash
# Sourced by the launcher. A JVM starts much sooner from a cache of classes that are parsed and verified already. The build
# lists the libraries' classes that nodes and commands load, in lib/classes, and each machine makes its own caches of those.
# Without a cache, or with one that is damaged or does not fit, the JVM only starts slowly. See journal/class-caches.md.

cache_folder=${CACHE_DIRECTORY:-${XDG_CACHE_HOME:-${HOME:-/dev/null}/.cache}/weft}
caches_kept=8
may_make_cache=true
preempt_jar=$(echo "$WEFT_HOME"/lib/weft/weft-sql-preempt-*.jar)

# Sets cache to the file for this list of classes, these flags, this JDK and these libraries, in the order that the JVM finds
# them. It fails where no cache can be kept. A cache holds code, so its folder must be the user's own.
# No two installations share one: the JVM opens the jars where they were when it was made, and those may be gone.
name_cache() {
    local kind=$1 key
    [ -r "$WEFT_HOME/lib/classes/$kind" ] && (umask 077 && mkdir -p "$cache_folder") 2>/dev/null && [ -O "$cache_folder" ] || return 1
    key=$({
        echo "$*" && cat "$JAVA_HOME/release" "$WEFT_HOME/lib/classes/$kind" &&
            find "$JAVA_HOME/lib/modules" "$preempt_jar" "$WEFT_HOME/lib/third-party" -type f -printf '%p %s %T@\n'
    } 2>/dev/null | cksum) || return 1
    cache=$cache_folder/$kind-${key// /-}.jsa
}

# The JVM that makes a cache runs no agent, so the cache holds each class as its jar does. The file appears whole or not at all.
make_cache() {
    local kind=$1
    shift
    [ ! -e "$cache" ] || return 0
    touch "$cache.tried"
    "$JAVA_HOME/bin/java" -Xshare:dump -Xmx512m "-XX:SharedClassListFile=$WEFT_HOME/lib/classes/$kind" "$@" \
        "-XX:SharedArchiveFile=$cache_folder/unfinished" -cp "$WEFT_HOME/lib/third-party/*" &&
        mv -f "$cache_folder/unfinished" "$cache" && rm -f "$cache.tried"
    rm -f "$cache_folder/unfinished"
    find "$cache_folder" -name '*.jsa' -printf '%T@ %p\0' | sort -zrn | tail -zn "+$((caches_kept + 1))" | cut -zd' ' -f2- | xargs -0r rm -f
}

# Adds the cache to flags. If there is none, one process makes it in the background, for later starts. One that could not be
# made is tried again after ten minutes.
use_cache() {
    local cache
    name_cache "$@" || return 0
    if [ -e "$cache" ]; then
        touch -c "$cache" 2>/dev/null || true
        flags+=("-XX:SharedArchiveFile=$cache" -XX:+VerifySharedSpaces '-Xlog:cds*=off,aot*=off')
    elif $may_make_cache && [ -z "$(find "$cache.tried" -mmin -10 2>/dev/null)" ]; then
        (exec 9>"$cache_folder/lock" && flock -n 9 && make_cache "$@") </dev/null >/dev/null 2>&1 &
    fi
}

await_cache() {
    local cache
    name_cache "$@" || return 0
    (exec 9>"$cache_folder/lock" && flock -w 60 9 && make_cache "$@") >/dev/null 2>&1 || true
}

# These two call a function with a list's name and its flags. A node's classes must never be linked ahead of time: the JVM
# would load them before the agents could change them.
with_node_cache() {
    local heap_megabytes=$2 pointers=-XX:+UseCompressedOops
    ((heap_megabytes < 32 * 1024)) || pointers=-XX:-UseCompressedOops
    "$1" node -XX:-AOTClassLinking -XX:+UseCompactObjectHeaders "$pointers" --add-modules=jdk.incubator.vector "-Xbootclasspath/a:$preempt_jar"
}

with_command_cache() {
    "$1" command -XX:+AOTClassLinking --enable-native-access=ALL-UNNAMED
}
