import {count, find, showTable} from './dom.js';

const ROWS_MAX = 500;
const CHARACTERS_MAX = 20_000;
const MATRIX_VALUES_SHOWN = 4;

export function openSqlBox(client) {
  const [input, button, outcome] = ['textarea', 'button', '.outcome'].map(part => find(`#sql ${part}`));
  let running;

  async function run() {
    running = new AbortController();
    button.textContent = 'Cancel';
    report('Running…');
    find('#sql .rows').replaceChildren();
    const start = performance.now();
    try {
      const result = await client.run(input.value.replace(/;\s*$/, ''), {rowsMax: ROWS_MAX, signal: running.signal});
      const columns = result.columns.map((column, index) => [column.name, row => text(row[index], column.type)]);
      showTable('#sql .rows', result.rows, columns, '');
      report(`${summary(result)}, ${((performance.now() - start) / 1000).toFixed(2)} s`);
    } catch (error) {
      report(running.signal.aborted ? 'Cancelled. A write may or may not have taken effect, and a job goes on until STOP TRAINING.' : error.message, true);
    }
    running = null;
    button.textContent = 'Run';
  }

  function report(message, failed = false) {
    outcome.textContent = message;
    outcome.classList.toggle('failed', failed);
  }

  button.onclick = () => running ? running.abort() : run();
  input.onkeydown = event => {
    if (event.key === 'Enter' && (event.ctrlKey || event.metaKey) && !running) {
      run();
    }
  };
}

function summary({columns, rows, cutShort, updateCount}) {
  if (updateCount != null) {
    return `${count(updateCount)} rows changed`;
  }
  return columns.length ? `${cutShort ? 'The first ' : ''}${rows.length} ${rows.length === 1 ? 'row' : 'rows'}` : 'Done';
}

function text(value, type) {
  if (value == null) {
    return 'NULL';
  }
  const whole = type.toLowerCase() === 'matrix' ? matrix(value) : typeof value === 'object' ? JSON.stringify(value) : String(value);
  return whole.length > CHARACTERS_MAX ? whole.slice(0, CHARACTERS_MAX) + '…' : whole;
}

/** Its shape and first values, from the bytes that docs/matrices.md describes. */
function matrix(base64) {
  const head = new DataView(Uint8Array.from(atob(base64.slice(0, 40)), character => character.charCodeAt(0)).buffer);
  const [rows, cols] = [head.getInt32(4, true), head.getInt32(8, true)];
  const values = Array.from(
    {length: Math.min(MATRIX_VALUES_SHOWN, rows * cols)}, (_, index) => head.getFloat32(12 + 4 * index, true).toPrecision(4));
  return `${rows} x ${cols} [${values.join(', ')}${rows * cols > values.length ? ', ...' : ''}]`;
}
