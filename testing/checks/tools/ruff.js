// node ruff.js FILE...: prints what Ruff finds in the files, and fails if it finds anything.
const fs = require("node:fs");
const { PositionEncoding, Workspace } = require("@astral-sh/ruff-wasm-nodejs");

// Ruff's default rules, for the oldest Python that Debian's supported releases have.
const ruff = new Workspace({ "target-version": "py311" }, PositionEncoding.Utf16);

for (const file of process.argv.slice(2)) {
  for (const { start_location: at, code, message } of ruff.check(fs.readFileSync(file, "utf8"))) {
    console.log(`${file}:${at.row}:${at.column}: ${code ?? "syntax"} ${message}`);
    process.exitCode = 1;
  }
}
