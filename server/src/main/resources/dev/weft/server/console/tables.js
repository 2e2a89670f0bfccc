import {bytes, clock, count, figure, find, html, showTable, sum} from './dom.js';

const HEALTH_WORST_FIRST = ['down', 'draining', 'repairing', 'up'];

function health(node) {
  if (!node.alive) {
    return 'down';
  }
  return node.state === 'draining' ? 'draining' : node.missing_copies > 0 ? 'repairing' : 'up';
}

const coloured = (state, text = state) => html('span', {class: state}, text);

/** A dot for each node, and a table with those in trouble at the top. */
export function showNodes(nodes) {
  const up = nodes.filter(node => node.alive);
  find('#nodes small').textContent =
    `${up.length} of ${nodes.length} up, ${count(sum(up, node => node.computes ? node.cores : 0))} cores`;
  find('#nodes .dots').replaceChildren(
    ...nodes.map(node => html('span', {class: health(node), title: `${node.address}: ${health(node)}`})));
  const rank = node => HEALTH_WORST_FIRST.indexOf(health(node));
  showTable('#nodes .rows', nodes.toSorted((a, b) => rank(a) - rank(b) || b.gateway - a.gateway), [
    ['Address', node => node.address],
    ['Health', node => coloured(health(node))],
    ['Role', node => node.leader ? 'leader' : node.gateway ? 'gateway' : 'worker'],
    ['Stored', node => bytes(node.stored_bytes)],
    ['Free', node => bytes(node.free_bytes)],
  ]);
}

export function showJobs(jobs) {
  showTable('#jobs .rows', jobs, [
    ['Model', job => html('a', {href: '#' + encodeURIComponent(job.model)}, job.model)],
    ['State', job => coloured(job.state)],
    ['Progress', job => html('progress', {value: job.progress})],
    ['Iteration', job => count(job.iteration)],
    ['Loss', job => figure(job.loss)],
    ['Samples/s', job => count(job.samples_per_second)],
    ['Time left', job => clock(job.seconds_left)],
    ['Nodes', job => job.nodes],
    ['', job => coloured(job.state, job.stalled_because ?? job.error ?? job.activity)],
  ], 'No jobs yet. TRAIN MODEL starts one.');
}

export function showVersions(versions) {
  showTable('#versions .rows', versions, [
    ['Version', version => count(version.version)],
    ['Committed', version => version.committed_at],
    ['Fingerprint', version => version.fingerprint],
    ['Loss', version => figure(version.loss)],
    ['Size', version => bytes(version.bytes)],
    ['Copies', version => version.min_copies],
  ], 'No versions yet.');
}
