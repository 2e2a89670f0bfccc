import {literal, quoted} from './client.js';
import {find} from './dom.js';
import {LossCurve} from './loss.js';
import {showMap} from './map.js';
import {showVersions} from './tables.js';

/** The panels about one model. Once closed it draws nothing, though its queries may still be under way. */
export class ModelView {
  #client;
  #loss;
  #open = true;
  #plannedFor;
  #jobNodes = 0;

  constructor(client, name, createdAt) {
    this.name = name;
    this.createdAt = createdAt;
    this.#client = client;
    this.#loss = new LossCurve(name);
    showVersions([]);
    showMap([], [], []);
    find('#plan pre').textContent = '';
  }

  follow(jobs) {
    const job = jobs.find(each => each.model === this.name && each.ended_at == null);
    this.#jobNodes = job?.nodes || this.#jobNodes;
    this.#loss.follow(job);
  }

  async refresh(nodes) {
    this.#plan(nodes.filter(node => node.alive).length);
    const versions = await this.#client.rows(`
      SELECT version, format_datetime(committed_at, 'yyyy-MM-dd HH:mm:ss z') AS committed_at, fingerprint, loss, bytes, min_copies
      FROM ${quoted(this.name)}.versions ORDER BY version DESC LIMIT 100`);
    if (!versions.length || !this.#open) {
      return;
    }
    showVersions(versions);
    const [tiles, links] = await Promise.all([
      // Biases and the optimizer's moments lie with their weights, and would only crowd the picture.
      this.#client.rows(`
        SELECT version, family, layer, row_offset, col_offset, "rows", cols, bytes, nodes FROM system.placement
        WHERE model = ${literal(this.name)} AND version = ${versions[0].version}
          AND NOT regexp_like(family, '^biases$|_moment[12]$|\\$')`),
      this.#client.rows(`
        SELECT sender, sender_place, receiver, bytes_per_second FROM system.traffic WHERE model = ${literal(this.name)}`),
      this.#loss.readHistory(this.#client, versions[0].version),
    ]);
    if (this.#open && tiles.length && !find('#map svg:hover')) {
      showMap(nodes, tiles, links);
    }
  }

  close() {
    this.#open = false;
    this.#loss.close();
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
