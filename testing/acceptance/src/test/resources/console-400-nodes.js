// Draws a made-up cluster in the console: ten layers, each in 40 tiles, of which each node holds two.
return (async () => {
  // The page asks for nothing while it is hidden, and from here on hears no answers either.
  Object.defineProperty(document, 'hidden', {value: true});
  JSON.parse = () => ({nextUri: location.href});
  window.fetch = () => new Promise(() => {});

  const {showMap} = await import('/console/map.js');
  const {showJobs, showNodes} = await import('/console/tables.js');
  const range = length => Array.from({length}, (_, index) => index);
  const id = index => `id${index % 400}`;
  const nodes = range(400).map(index => ({
    node_id: id(index), address: `worker-${index}:8080`, alive: ![77, 78, 301].includes(index), state: 'active',
    health: [77, 78, 301].includes(index) ? 'down' : 'well',
    gateway: index < 3, leader: index === 1, computes: true, cores: 1, stored_bytes: 1.2e9, free_bytes: 4e10, missing_copies: 0,
  }));
  const tiles = range(400).map(index => ({
    version: 120, family: 'weights', layer: 1 + Math.floor(index / 40), row_offset: index % 5 * 4800, rows: 4800,
    col_offset: Math.floor(index % 40 / 5) * 3000, cols: 3000, bytes: 5.76e7, nodes: [id(index), id(index ^ 1)],
  }));
  const links = range(400).flatMap(index => [1, 5, 40].filter(stride => index + stride < 400).map(stride => ({
    sender: id(index), sender_place: index, receiver: id(index + stride), bytes_per_second: 2e7 / stride + index,
  })));
  document.querySelector('#map').hidden = false;
  showNodes(nodes);
  showJobs([{model: 'huge', state: 'stalled', progress: 0.4, iteration: 120, nodes: 400, stalled_because: 'Both holders of a file are down'}]);
  showMap(nodes, tiles, links);
})();
