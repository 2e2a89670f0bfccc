#!/bin/bash
# install.sh PYTHON PACKAGE FOLDER: installs the package without a network, from a wheel into FOLDER/wheel and from a git URL into
# FOLDER/git. It works on a copy, since pip leaves files beside the source.
set -euo pipefail
python=$1
mkdir "$3/source"
cp -r "$2" "$3/source/python"
cd "$3"
git -C source init --quiet
git -C source add .
git -C source -c user.name=test -c user.email=test@localhost -c commit.gpgsign=false commit --quiet --message package

offline=(--quiet --no-index --no-deps --no-build-isolation --no-cache-dir)
"$python" -m pip wheel "${offline[@]}" source/python
"$python" -m pip install "${offline[@]}" --target wheel weft_client-*.whl
"$python" -m pip install "${offline[@]}" --target git "weft-client[pandas] @ git+file://$PWD/source#subdirectory=python"
diff --recursive --exclude __pycache__ wheel/weft git/weft
test -f wheel/weft/py.typed
