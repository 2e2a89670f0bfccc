import {literal, quoted} from './client.js';
import {find} from './dom.js';
import {JobCurves, LossCurve} from './loss.js';
import {showMap} from './map.js';
import {showInputs, showPublished, showResults, showVersions} from './tables.js';
import {readTimes, showTimes} from './time.js';

/** The panels about one model. Once closed it draws nothing, though its queries may still be under way. */
export class ModelView {
  #client;
  #loss;
  #nights;
  #open = true;
  #plannedFor;
  #jobNodes = 0;

  constructor(client, model) {
    this.name = model.model;
    this.createdAt = model.created_at;
    this.#client = client;
    this.#loss = new LossCurve(model);
    this.#nights = new JobCurves(model);
    this.#inputs();
    showPublished(model, []);
    showResults([]);
    showTimes([]);
    showVersions([]);
    showMap([], [], []);
    find('#plan pre').textContent = '';
  }

  follow(jobs) {
    const job = jobs.find(each => each.model === this.name && each.ended_at == null);
    this.#jobNodes = job?.nodes || this.#jobNodes;
    this.#loss.follow(job);
  }

  async refresh(model, nodes) {
    this.#plan(nodes.filter(node => node.alive).length);
    const [jobs, versions] = await Promise.all([
      // The jobs of an earlier model of the same name are older than this one.
      this.#client.rows(`
        SELECT *, format_datetime(started_at, 'MMM d HH:mm:ss') AS started FROM system.jobs
        WHERE model = ${literal(this.name)} AND started_at >= TIMESTAMP ${literal(this.createdAt)} ORDER BY job_id DESC LIMIT 30`),
      this.#client.rows(`
        SELECT version, format_datetime(committed_at, 'MMM d HH:mm:ss z') AS committed_at, fingerprint, holdout_loss, bytes, min_copies,
               tags, restored_from, cloned_from
        FROM ${quoted(this.name)}.versions ORDER BY version DESC LIMIT 100`),
    ]);
    if (!this.#open) {
      return;
    }
    showPublished(model, jobs);
    showResults(jobs);
    if (!versions.length) {
      return;
    }
    showVersions(versions);
    const [tiles, links, times] = await Promise.all([
      // Biases and the optimizer's moments lie with their weights, and would only crowd the picture.
      this.#client.rows(`
        SELECT version, family, layer, row_offset, col_offset, "rows", cols, bytes, nodes FROM system.placement
        WHERE model = ${literal(this.name)} AND version = ${versions[0].version}
          AND NOT regexp_like(family, '^biases$|_moment[12]$|_live$|\\$')`),
      this.#client.rows(`
        SELECT sender, sender_place, receiver, bytes_per_second FROM system.traffic WHERE model = ${literal(this.name)}`),
      readTimes(this.#client, this.name),
      this.#loss.read(this.#client, versions[0].version),
      this.#nights.read(this.#client, jobs),
    ]);
    if (this.#open) {
      showTimes(times);
    }
    if (this.#open && tiles.length && !find('#map svg:hover')) {
      showMap(nodes, tiles, links);
    }
  }

  close() {
    this.#open = false;
    this.#loss.close();
    this.#nights.close();
  }

  /** They never change. Not everyone who may read a model may see its inputs, so a refusal is shown in their place. */
  async #inputs() {
    showInputs([], '');
    const [columns, whenEmpty] = await this.#client.rows(`SELECT * FROM ${quoted(this.name)}.input_columns`)
      .then(rows => [rows, `This model has no description of its columns; ${this.name}.inputs lists its inputs.`], error => [[], error.message]);
    if (this.#open) {
      showInputs(columns, whenEmpty);
    }
  }

  /** Planning for hundreds of nodes takes the gateway seconds, so it is asked again only if their number changes. */
  async #plan(nodesUp) {
    const cluster = `${this.#jobNodes} of ${nodesUp}`;
    if (this.#plannedFor === cluster) {
      return;
    }
    this.#plannedFor = cluster;
    const options = this.#jobNodes ? `WITH (nodes = ${this.#jobNodes})` : '';
    const text = await this.#client.run(`EXPLAIN TRAIN MODEL ${quoted(this.name)} FOR 1000 ITERATIONS ${options}`)
      .then(result => result.rows[0][0], error => error.message);
    if (this.#open && this.#plannedFor === cluster) {
      find('#plan pre').textContent = text;
    }
  }
}
