# shellcheck shell=bash disable=SC2154
# Sourced by ./weft, whose $root, $build, maven and fail it uses.
#
# The static checks: Error Prone on Java, NullAway on main code, ShellCheck on shell scripts and Ruff on Python. They read every source
# file that exempt.txt does not list. They are no part of the build, which needs none of their tools.

checks=$root/testing/checks

# The list can only shrink: to have a file checked, put a # before its line. This hash, of the list without those marks, stays.
exempt_hash=961d7e3a1ec06ebd3f6c71141add7281269a2bf8ab591a20af900a99f67cecfa

# Installs the Debian packages that are given, if any.
install_packages() {
    (($# > 0)) || return 0
    if [ "$(id -u)" != 0 ] || ! command -v apt-get >/dev/null; then
        fail "the tests need some Debian packages. Install them with: sudo apt-get install $*"
    fi
    echo "weft: installing the Debian packages that the tests need: $*" >&2
    apt-get install -qy "$@" || { apt-get update -q && apt-get install -qy "$@"; }
}

install_checks() {
    local missing=() tool
    for tool in shellcheck npm; do
        command -v "$tool" >/dev/null || missing+=("$tool")
    done
    install_packages "${missing[@]}"
    (cd "$checks/tools" && { npm ls >/dev/null 2>&1 || npm install --ignore-scripts --no-audit --no-fund; })
    [ "$checks/tools/target/classpath.txt" -nt "$checks/tools/pom.xml" ] ||
        maven -q -f "$checks/tools" org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath \
            -Dmdep.outputFile=target/classpath.txt -Dmdep.regenerateFile
}

# Prints the project's files, but for the exempt ones.
files_to_check() {
    find . \( -path ./.git -o -path ./.weft -o -path ./build -o -path ./local -o -path ./tutorial -o -name node_modules \
        -o -name target ! -path '*/java/*' \) -prune -o -type f -printf '%P\n' | { grep -vxFf "$checks/exempt.txt" || true; } | sort
}

# Keeps those of the files on its input whose extension matches the first pattern, or whose #! line ends in the second.
scripts_in() {
    local file
    while read -r file; do
        if [[ $file =~ \.($1)$ ]] || [[ $(head -n 1 "$file" | head -c 100 | tr -d '\0') =~ ^#!.*[/\ ]($2)(\ |$) ]]; then echo "$file"; fi
    done
}

# Writes the options that all runs of Error Prone share. One class path serves all modules, which saves a JVM for each.
# NullAway takes the exempt classes for libraries without annotations, so that it asks nothing of them.
write_javac_options() {
    local paths exempt
    paths=$({
        printf '%s\n' {*,*/*}/target/{classes,test-classes}
        awk -v RS=: 'NF && !seen[$0]++' {*,*/*}/target/test-libraries.txt
    } | paste -sd:)
    printf -- '-cp "%s"\n-processorpath "%s"\n-d "%s"\n' "$paths" "$(<"$checks/tools/target/classpath.txt")" "$scratch" >"$scratch/paths"
    exempt=$(sed -n 's|^[^#].*/src/main/java/\(.*\)\.java$|\1|p' "$checks/exempt.txt" | tr / . | paste -sd,)
    printf -- '"-Xplugin:ErrorProne %s -XepOpt:NullAway:UnannotatedClasses=%s -Xep:NullAway:%s"\n' \
        "$(grep '^-' "$checks/error-prone.txt" | paste -sd' ')" "$exempt" ERROR >"$scratch/main"
    sed 's/NullAway:ERROR/NullAway:OFF/' "$scratch/main" >"$scratch/test"
}

# Fails if javac says anything. With -Werror it would stop at the first file that has a warning.
error_prone() {
    local kind=$1 findings status=0
    shift
    findings=$("$JAVA_HOME/bin/javac" -J--add-opens=jdk.compiler/com.sun.tools.javac.{api,code,comp,file,main,model,parser,processing,tree,util}=ALL-UNNAMED \
        -J--sun-misc-unsafe-memory-access=allow -J-XX:TieredStopAtLevel=1 -J-XX:+UseSerialGC -encoding UTF-8 \
        --add-modules=jdk.incubator.vector -Xlint:-incubating -Xmaxerrs 1000 -Xmaxwarns 1000 -proc:none -implicit:none \
        -XDcompilePolicy=simple -XDaddTypeAnnotationsToSymbol=true --should-stop=ifError=FLOW "@$scratch/paths" "@$scratch/$kind" "$@" 2>&1) || status=1
    [ -z "$findings" ] || { echo "$findings" && status=1; }
    return $status
}

check_main_code() { error_prone main "$@"; }
check_test_code() { error_prone test "$@"; }
check_shell() { shellcheck --norc --format=gcc --exclude=SC1090,SC1091 "$@"; }
check_python() { node "$checks/tools/ruff.js" "$@"; }

# A tool that finds nothing may be broken. So each is first given a planted fault, which it must name.
must_find() {
    local check=$1 finding=$2 file=$scratch/$3
    printf '%s\n' "$4" >"$file"
    if "$check" "$file" >"$scratch/planted.txt" 2>&1 || ! grep -qF "$finding" "$scratch/planted.txt"; then
        cat "$scratch/planted.txt"
        fail "$check did not fail with $finding for a planted fault"
    fi
}

# shellcheck disable=SC2016
find_planted_faults() {
    must_find check_main_code '[NullAway]' Planted.java 'package dev.weft; class Planted { String name() { return null; } }'
    must_find check_main_code '[EqualsNaN]' Planted.java 'package dev.weft; class Planted { boolean f(double x) { return x == Double.NaN; } }'
    must_find check_test_code '[UnusedMethod]' Planted.java 'package dev.weft; class Planted { private void f() {} }'
    must_find check_shell SC2086 planted.sh $'#!/bin/sh\nrm $1'
    must_find check_python F821 planted.py 'print(undefined)'
}

# Runs a check on the files on its input.
run_check() {
    local name=$1 check=$2 files verdict=ok
    mapfile -t files
    ((${#files[@]} == 0)) || "$check" "${files[@]}" 2>&1 || verdict=FAILED
    printf '%-6s %s, %d files\n' $verdict "$name" ${#files[@]}
    [ $verdict = ok ]
}

# Needs install_checks, and all modules compiled with their tests.
run_checks() (
    local files failed=0
    cd "$root" || exit
    [ "$(tr -d '#' <"$checks/exempt.txt" | sha256sum | cut -c1-64)" = $exempt_hash ] ||
        fail "testing/checks/exempt.txt takes no new lines and loses none. To have a file checked, put a # before its line."
    scratch=$(mktemp -d)
    trap 'rm -rf "$scratch"' EXIT
    # The compile phase does nothing here, but without it Maven would not find the other modules.
    maven -q compile dependency:build-classpath -Dmaven.main.skip -Dmaven.resources.skip -DexcludeGroupIds=dev.weft \
        -Dmdep.outputFile=target/test-libraries.txt || exit
    write_javac_options
    find_planted_faults
    files=$(files_to_check)
    run_check 'Error Prone and NullAway' check_main_code < <(grep '/src/main/java/.*\.java$' <<<"$files") || failed=1
    run_check 'Error Prone on tests' check_test_code < <(grep '/src/test/java/.*\.java$' <<<"$files") || failed=1
    run_check ShellCheck check_shell < <(scripts_in 'sh|bash' '(ba|da)?sh' <<<"$files") || failed=1
    run_check Ruff check_python < <(scripts_in py 'python[0-9.]*' <<<"$files") || failed=1
    exit $failed
)
