import {bytes, clock, count, figure, find, html, show, showTable, sum} from './dom.js';

const HEALTH_WORST_FIRST = ['down', 'sick', 'away', 'starting', 'draining', 'repairing', 'up'];

function health(node) {
  if (node.health !== 'well') {
    return node.health;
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
    ['', node => coloured(health(node), node.trouble ?? '')],
  ]);
}

export function showJobs(jobs) {
  showTable('#jobs .rows', jobs, [
    ['Model', job => html('a', {href: '#' + encodeURIComponent(job.model)}, job.model)],
    ['State', job => coloured(job.state)],
    ['Progress', job => html('progress', {value: job.progress})],
    ['Iteration', job => count(job.iteration)],
    ['Loss', job => figure(job.smoothed_loss ?? job.loss)],
    ['Held-out', job => figure(job.holdout_loss)],
    ['Samples/s', job => count(job.samples_per_second)],
    ['Time left', job => clock(job.seconds_left)],
    ['Nodes', job => job.nodes],
    ['', job => job.not_published_because && !job.error
      ? coloured('withheld', 'not published')
      : coloured(job.state, job.stalled_because ?? job.error ?? job.activity)],
  ], 'No jobs yet. TRAIN MODEL starts one.');
}

export function showVersions(versions) {
  const origin = version => version.restored_from == null
    ? version.cloned_from && `cloned from ${version.cloned_from}`
    : `restores ${count(version.restored_from)}`;
  showTable('#versions .rows', versions, [
    ['Version', version => count(version.version)],
    ['Committed', version => version.committed_at],
    ['Fingerprint', version => version.fingerprint],
    ['Held-out', version => figure(version.holdout_loss)],
    ['Size', version => bytes(version.bytes)],
    ['Copies', version => version.min_copies],
    ['', version => html('span', {}, version.tags.map(tag => html('span', {class: 'tag'}, tag)), origin(version))],
  ], 'No versions yet.');
}

/** What production scores with, and why that is not the result of the last job, if it is not. The jobs come newest first. */
export function showPublished(model, jobs) {
  const last = jobs.find(job => job.ended_at != null && job.committed_version > job.start_version);
  const withheld = last?.not_published_because && !(last.committed_version <= (model.published_version ?? -1));
  const heldOut = model.published_holdout_loss == null ? '' : `, with a held-out loss of ${figure(model.published_holdout_loss)}`;
  show('#published', html('span', {},
    model.published_version == null ? 'No version is published.' : [html('b', {}, `Version ${count(model.published_version)} is published`), heldOut + '.'],
    model.version > (model.published_version ?? -1) && model.version != null ? ` The latest is ${count(model.version)}. ` : ' ',
    withheld ? coloured('withheld', `The last job's result was not published. ${last.not_published_because}.`) : null));
}

export function showResults(jobs) {
  const outcome = job => job.published ? coloured('up', 'published') : job.not_published_because
    ? html('span', {class: 'withheld', title: job.not_published_because}, job.error ? 'failed' : 'not published')
    : coloured(job.state);
  showTable('#results .rows', jobs, [
    ['Started', job => job.started],
    ['Version', job => count(job.committed_version)],
    ['Loss', job => figure(job.smoothed_loss)],
    ['Held-out', job => figure(job.holdout_loss)],
    ['Samples/s', job => count(job.samples_per_second)],
    ['', outcome],
  ], 'No jobs yet.');
}

/** Those with a warning come first. */
export function showInputs(columns, whenEmpty) {
  const percent = share => share ? `${(100 * share).toPrecision(share < 0.995 ? 2 : 3)}%` : '';
  const warnings = columns.filter(column => column.warning).length;
  find('#inputs small').textContent = columns.length ? `${columns.length} columns${warnings ? `, ${warnings} with a warning` : ''}` : '';
  showTable('#inputs .rows', columns.toSorted((a, b) => !a.warning - !b.warning), [
    ['Column', column => column.column_name],
    ['NULL', column => percent(column.null_share)],
    ['(other)', column => percent(column.other_share)],
    ['Encoding', column => html('span', {}, column.role === 'feature' ? '' : `${column.role}: `, column.encoding,
      column.warning && html('div', {class: 'withheld'}, column.warning))],
  ], whenEmpty);
}
