// A model's matrices, the nodes that hold their tiles, and what those nodes send each other.

import {bytes, count, find, html, sum, svg} from './dom.js';

const WIDTH = 640;
const MODEL_HEIGHT = 64;
const NODES_TOP = 96;
const NODES_HEIGHT = 290;
const RING_NODES_MAX = 8;
const LABELLED_MATRICES_MAX = 12;
const LINKS_MAX = 500;

const box = (x, y, width, height) => ({x, y, width, height});
const centre = ({x, y, width, height}) => [x + width / 2, y + height / 2];
const matrixName = tile => tile.layer == null ? tile.family : `${tile.family}[${tile.layer}]`;
const largest = (items, value) => items.reduce((most, item) => Math.max(most, value(item)), 0);

/** Takes rows of system.nodes, of system.placement for one version, and of system.traffic for one job. */
export function showMap(nodes, tiles, links) {
  if (!tiles.length) {
    find('#map .picture').replaceChildren(html('p', {class: 'empty'}, 'No blocks yet.'));
    find('#map small').textContent = find('#map .caption').textContent = '';
    return;
  }
  const matrices = matricesOf(tiles);
  const ordered = inLayoutOrder(nodes, links);
  const roomy = ordered.length <= RING_NODES_MAX;
  const boxes = roomy ? ring(ordered.length) : grid(ordered.length);
  const boxOf = new Map(ordered.map((node, index) => [node.node_id, boxes[index]]));
  const known = links.filter(link => boxOf.has(link.sender) && boxOf.has(link.receiver));
  const heaviest = known.toSorted((a, b) => b.bytes_per_second - a.bytes_per_second);
  const held = Map.groupBy(tiles.flatMap(tile => tile.nodes.map(id => ({id, tile}))), copy => copy.id);
  const heldBy = node => new Set(held.get(node.node_id)?.map(copy => copy.tile));

  const model = svg('g', {class: 'model'});
  const wires = svg('g', {});
  const cards = ordered.map((node, index) => drawNode(node, boxes[index], matrices, heldBy(node), roomy));
  const picture = svg('svg', {viewBox: `0 0 ${WIDTH} ${NODES_TOP + NODES_HEIGHT}`},
    model, roomy ? [wires, ...cards] : [...cards, wires]);

  function focus(node) {
    const shown = heaviest.filter(link => !node || [link.sender, link.receiver].includes(node.node_id));
    const own = node ? heldBy(node) : new Set();
    picture.classList.toggle('focused', node != null);
    model.replaceChildren(...drawModel(matrices, own));
    wires.replaceChildren(...shown.slice(0, LINKS_MAX).map(link => drawLink(
      boxOf.get(link.sender), boxOf.get(link.receiver),
      0.4 + (roomy ? 5 : 1.4) * link.bytes_per_second / heaviest[0].bytes_per_second)));
    find('#map .caption').textContent = node ? describeNode(node, own, shown) : describeAll(shown);
  }

  cards.forEach((card, index) => card.addEventListener('mouseenter', () => focus(ordered[index])));
  picture.addEventListener('mouseleave', () => focus(null));
  focus(null);
  find('#map .picture').replaceChildren(picture);
  find('#map small').textContent = `version ${count(tiles[0].version)}: ${count(tiles.length)} tiles on ${held.size} nodes`;
}

function matricesOf(tiles) {
  const sorted = tiles.toSorted((a, b) => a.family.localeCompare(b.family) || a.layer - b.layer);
  return [...Map.groupBy(sorted, matrixName)].map(([name, own], index, all) => ({
    name,
    tiles: own,
    rows: largest(own, tile => tile.row_offset + tile.rows),
    cols: largest(own, tile => tile.col_offset + tile.cols),
    colour: `hsl(${170 + 230 * index / Math.max(1, all.length - 1)} 60% ${index % 2 ? 62 : 50}%)`,
  }));
}

/** Neighbours in the job's layout are drawn side by side, which keeps most links short. */
function inLayoutOrder(nodes, links) {
  const places = new Map(links.map(link => [link.sender, link.sender_place]));
  const place = node => places.get(node.node_id) ?? nodes.length;
  return nodes.filter(node => node.computes).sort((a, b) => place(a) - place(b));
}

function ring(size) {
  const [width, height] = [150, 62];
  return Array.from({length: size}, (_, index) => {
    const angle = Math.PI * (1 + (2 * index + (size > 2 && size % 2 === 0 ? 1 : 0)) / size);
    return box(
      (WIDTH - width - 4) / 2 * (1 + Math.cos(angle)) + 2,
      NODES_TOP + (NODES_HEIGHT - height - 4) / 2 * (1 + Math.sin(angle)),
      width, height);
  });
}

/** The rows run left and right in turn, so that each node is next to the one before. */
function grid(size) {
  const across = Math.ceil(Math.sqrt(size * WIDTH / NODES_HEIGHT));
  const pitch = Math.min(WIDTH / across, NODES_HEIGHT / Math.ceil(size / across));
  return Array.from({length: size}, (_, index) => {
    const row = Math.floor(index / across);
    const column = row % 2 ? across - 1 - index % across : index % across;
    return box((column + 0.1) * pitch, NODES_TOP + row * pitch, 0.8 * pitch, 0.8 * pitch);
  });
}

/** The matrices side by side, each stretched to the same size. */
function drawMatrices(matrices, area, drawn, held) {
  const pitch = area.width / matrices.length;
  return matrices.flatMap((matrix, index) => {
    const frame = box(area.x + (index + 0.06) * pitch, area.y, 0.88 * pitch, area.height);
    const [across, down] = [frame.width / matrix.cols, frame.height / matrix.rows];
    return [svg('rect', {class: 'matrix', ...frame}), ...matrix.tiles.filter(drawn).map(tile => svg('rect', {
      class: held.has(tile) ? 'tile held' : 'tile',
      fill: matrix.colour,
      ...box(frame.x + tile.col_offset * across, frame.y + tile.row_offset * down, tile.cols * across, tile.rows * down),
    }))];
  });
}

function drawModel(matrices, held) {
  const pitch = Math.min(160, WIDTH / matrices.length);
  const area = box((WIDTH - pitch * matrices.length) / 2, 0, pitch * matrices.length, MODEL_HEIGHT);
  const label = matrix => pitch > 145 ? `${matrix.name} ${matrix.rows}×${matrix.cols}`
    : pitch > 70 ? matrix.name : String(matrix.tiles[0].layer ?? matrix.name);
  const labels = matrices.map((matrix, index) =>
    svg('text', {x: area.x + (index + 0.5) * pitch, y: MODEL_HEIGHT + 14}, label(matrix)));
  const stride = Math.ceil(matrices.length / LABELLED_MATRICES_MAX);
  return [...drawMatrices(matrices, area, () => true, held), ...labels.filter((_, index) => index % stride === 0)];
}

/** With room, a miniature of the model with the node's tiles filled in. Otherwise a stripe for each of their matrices. */
function drawNode(node, card, matrices, held, roomy) {
  const own = matrices.filter(matrix => matrix.tiles.some(tile => held.has(tile)));
  const stripe = card.height / own.length;
  const contents = roomy
    ? [svg('text', {x: centre(card)[0], y: card.y + 15}, node.address),
      ...drawMatrices(matrices, box(card.x + 5, card.y + 22, card.width - 10, card.height - 29), tile => held.has(tile), held)]
    : own.map((matrix, index) =>
      svg('rect', {class: 'stripe', fill: matrix.colour, ...box(card.x, card.y + index * stripe, card.width, stripe)}));
  return svg('g', {class: node.alive ? 'node' : 'node down'}, svg('rect', {class: 'card', rx: roomy ? 6 : 0, ...card}), contents);
}

/** Bends to its left, which keeps the two directions apart. */
function drawLink(from, to, width) {
  const [[x1, y1], [x2, y2]] = [centre(from), centre(to)];
  const bend = [(x1 + x2) / 2 + (y2 - y1) / 8, (y1 + y2) / 2 - (x2 - x1) / 8];
  return svg('path', {class: 'link', 'stroke-width': width, d: `M${x1},${y1} Q${bend} ${x2},${y2}`});
}

const rate = links => `${bytes(sum(links, link => link.bytes_per_second))}/s`;

function describeAll(links) {
  const drawn = links.length > LINKS_MAX ? `, of which the ${LINKS_MAX} busiest are drawn` : '';
  const traffic = links.length ? `The latest job: ${rate(links)} over ${count(links.length)} links${drawn}. ` : '';
  return `${traffic}Each tile has two copies. Point at a node to see its own.`;
}

function describeNode(node, held, links) {
  const names = [...new Set([...held].map(matrixName))];
  const holds = held.size
    ? `${bytes(sum([...held], tile => tile.bytes))} of ${names.length > 4 ? `${names.length} matrices` : names.join(', ')}`
    : 'no tiles';
  const sent = links.filter(link => link.sender === node.node_id);
  const received = links.filter(link => link.receiver === node.node_id);
  return `${node.address}${node.alive ? '' : ' (down)'} holds ${holds}. It sends ${rate(sent)} and receives ${rate(received)}.`;
}
