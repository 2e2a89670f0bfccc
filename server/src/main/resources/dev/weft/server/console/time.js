import {literal} from './client.js';
import {figure, find, html, show, sum} from './dom.js';

const BARS_MAX = 8;
const ITERATIONS_AVERAGED = 10;

const PARTS = [
  ['products', 'matrix products', row => row.products],
  ['kernels', 'other arithmetic', row => row.arithmetic - row.products],
  ['sending', 'links', row => row.links],
  ['waiting', 'waiting', row => row.waiting],
];

/** The mean of each node's last few rows in system.iterations. */
export function readTimes(client, model) {
  return client.rows(`
    SELECT place, node, avg(seconds) AS seconds, avg(arithmetic) AS arithmetic, avg(products) AS products, avg(links) AS links, avg(waiting) AS waiting
    FROM (SELECT *, rank() OVER (PARTITION BY attempt, place ORDER BY iteration DESC) AS age, max(attempt) OVER () AS latest
          FROM system.iterations WHERE model = ${literal(model)})
    WHERE attempt = latest AND age <= ${ITERATIONS_AVERAGED} GROUP BY place, node ORDER BY place`);
}

const duration = seconds => seconds < 1 ? `${figure(1000 * seconds)} ms` : `${figure(seconds)} s`;

function bar(name, row, longest) {
  return [html('span', {}, name), html('div', {class: 'bar'}, PARTS.map(([style, label, secondsOf]) => {
    const part = html('span', {class: style, title: `${label}: ${duration(secondsOf(row))}`});
    part.style.width = `${100 * Math.max(0, secondsOf(row)) / longest}%`;
    return part;
  }))];
}

/** A bar for the mean, and one for each node. Of many nodes it shows those that wait least, since they set the pace. */
export function showTimes(nodes) {
  if (!nodes.length) {
    show('#time .bars', html('p', {class: 'empty'}, 'No job has reported its times yet.'));
    find('#time small').textContent = find('#time .caption').textContent = '';
    return;
  }
  const mean = Object.fromEntries(['seconds', 'arithmetic', 'products', 'links', 'waiting']
    .map(column => [column, sum(nodes, node => node[column]) / nodes.length]));
  const shown = nodes.length > BARS_MAX ? nodes.toSorted((a, b) => a.waiting - b.waiting).slice(0, BARS_MAX) : nodes;
  const longest = Math.max(mean.seconds, ...shown.map(node => node.seconds));
  show('#time .bars', html('div', {}, bar('mean', mean, longest), shown.flatMap(node => bar(node.node ?? `place ${node.place}`, node, longest))));
  find('#time small').textContent =
    `${duration(mean.seconds)} on ${nodes.length} ${nodes.length > 1 ? 'nodes' : 'node'}${shown.length < nodes.length ? `; the ${BARS_MAX} busiest are shown` : ''}`;
  find('#time .caption').replaceChildren(...PARTS.flatMap(([style, label, secondsOf]) =>
    [html('span', {class: 'key ' + style}), `${label} ${Math.round(100 * secondsOf(mean) / mean.seconds)}%`]));
}
