# Sourced by both launchers. Sets JAVA_HOME to a Java 25 that has the given tool, or exits saying how to get one.
# A later Java will not do: only this one's compiler is tested for the bits that the kernels compute.

fail() {
    echo "weft: $*" >&2
    exit 1
}

find_java() {
    local tool=$1 on_path candidate version
    on_path=$(command -v java || true)
    [ -z "$on_path" ] || on_path=$(dirname "$(dirname "$(readlink -f "$on_path")")")
    for candidate in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
        "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
        [ -x "$candidate/bin/$tool" ] && [ -r "$candidate/release" ] || continue
        version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$candidate/release")
        if [ "${version:-0}" -eq 25 ]; then
            export JAVA_HOME=$candidate
            return
        fi
    done
    fail "no JDK 25 found. Install one (sudo apt-get install openjdk-25-jdk-headless, or unpack https://adoptium.net/temurin/releases/?version=25) and point JAVA_HOME at it."
}
