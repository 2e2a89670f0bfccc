import {Client, SignInNeeded, pause} from './client.js';
import {count, find, html} from './dom.js';
import {ModelView} from './model.js';
import {openSqlBox} from './sqlbox.js';
import {showJobs, showNodes} from './tables.js';

const JOBS_MILLIS = 1000;
const OTHERS_MILLIS = 3000;
const OVERDUE_MILLIS = 5000;

/** However slow or large the cluster, a loop of queries rests twice as long as it has waited, up to this. */
const REST_MILLIS_MAX = 15_000;

const MODEL_PANELS = ['#model', '#published', '#loss', '#nights', '#results', '#map', '#versions', '#inputs', '#time', '#plan'];

const troubles = new Map();

function report(subject, error) {
  troubles.set(subject, error?.message);
  find('#trouble').textContent = [...troubles.values()].find(Boolean) ?? '';
}

/** The panel with the subject's name is dimmed while what it shows may be out of date. */
async function poll(subject, millis, refresh) {
  const markStale = stale => find('#' + subject).classList.toggle('stale', stale);
  while (true) {
    const start = performance.now();
    if (!document.hidden) {
      const overdue = setTimeout(markStale, OVERDUE_MILLIS, true);
      const error = await refresh().catch(failure => failure);
      clearTimeout(overdue);
      markStale(error != null);
      report(subject, error);
    }
    await pause(Math.min(REST_MILLIS_MAX, Math.max(millis, 2 * (performance.now() - start))));
  }
}

/** A cluster that asks for no password takes any name. */
async function signIn() {
  const form = find('#sign-in');
  for (let client = new Client('console'); ; ) {
    try {
      await client.run('SELECT 1');
      form.hidden = true;
      report('sign-in');
      return client;
    } catch (error) {
      report('sign-in', error instanceof SignInNeeded && !client.password ? null : error);
      if (error instanceof SignInNeeded) {
        form.hidden = false;
        await new Promise(resolve => form.onsubmit = event => resolve(event.preventDefault()));
        client = new Client(form.elements.user.value, form.elements.password.value);
      } else {
        await pause(OTHERS_MILLIS);
      }
    }
  }
}

const client = await signIn();
const chooser = find('#model select');
let nodes;
let jobs = [];
let view;

/** Each has its own loop, because system.jobs still answers when the catalog does not. */
async function refreshJobs() {
  jobs = await client.rows('SELECT * FROM system.jobs ORDER BY ended_at IS NOT NULL, job_id DESC LIMIT 50');
  showJobs(jobs);
  view?.follow(jobs);
}

async function refreshNodes() {
  nodes = await client.rows('SELECT * FROM system.nodes');
  showNodes(nodes);
}

/** The model in the address, or else the one that was trained last. */
async function refreshModel() {
  const models = await client.rows('SELECT * FROM system.models ORDER BY model');
  const wanted = [decodeURIComponent(location.hash.slice(1)), ...jobs.map(job => job.model)];
  const model = wanted.map(name => models.find(each => each.model === name)).find(Boolean) ?? models[0];
  const names = models.map(each => each.model);
  if (String(names) !== String([...chooser.options].map(option => option.value))) {
    chooser.replaceChildren(...names.map(name => html('option', {value: name}, name)));
  }
  MODEL_PANELS.forEach(panel => find(panel).hidden = !model);
  if (view?.name !== model?.model || view?.createdAt !== model?.created_at) {
    view?.close();
    view = model && new ModelView(client, model);
  }
  if (model) {
    chooser.value = model.model;
    find('#model small').textContent =
      `${model.state}; ${count(model.inputs)} inputs${model.label ? `, predicts ${model.label}` : ''}`;
    await view.refresh(model, nodes ?? await client.rows('SELECT * FROM system.nodes'));
  }
}

find('#user').textContent = client.password ? client.user : '';
find('main').hidden = false;
openSqlBox(client.fork());
chooser.onchange = () => location.hash = encodeURIComponent(chooser.value);
window.onhashchange = () => refreshModel().catch(error => report('model', error));
poll('jobs', JOBS_MILLIS, refreshJobs);
poll('nodes', OTHERS_MILLIS, refreshNodes);
poll('model', OTHERS_MILLIS, refreshModel);
