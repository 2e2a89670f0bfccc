import {quoted} from './client.js';
import {count, figure, find} from './dom.js';
import uPlot from './uPlot.esm.js';

const POINTS_MAX = 500;
const HEIGHT = 250;

/** One model's loss: the committed history, and then what its job has reported since. */
export class LossCurve {
  #model;
  #chart;
  #history = [];
  #reported = [];

  constructor(model) {
    this.#model = model;
    const holder = find('#loss .chart');
    const axis = {stroke: '#66727f', grid: {stroke: '#eef1f4'}, ticks: {show: false}};
    holder.replaceChildren();
    this.#chart = new uPlot({
      width: holder.clientWidth,
      height: HEIGHT,
      scales: {x: {time: false}},
      axes: [axis, {...axis, size: 60}],
      cursor: {drag: {x: false}},
      series: [
        {label: 'iteration'},
        {label: 'committed', stroke: '#2a9d8f', width: 2, value: (_, loss) => figure(loss)},
        {label: 'not yet committed', stroke: '#f2a541', width: 2, value: (_, loss) => figure(loss)},
      ],
    }, [[], [], []], holder);
    this.#draw();
  }

  /** The cluster averages the history down to a few hundred points, however long it is. */
  async readHistory(client, version) {
    const stride = Math.max(1, Math.ceil(version / POINTS_MAX));
    this.#history = await client.rows(`
      SELECT max(iteration) AS iteration, avg(loss) AS loss FROM ${quoted(this.#model)}.history
      GROUP BY (iteration - 1) / ${stride} ORDER BY 1`);
    this.#draw();
  }

  /** After a fault the job's iteration falls back, and what was reported beyond it is void. */
  follow(job) {
    const iteration = job?.loss == null ? 0 : job.iteration;
    this.#reported = this.#reported.filter(point => point.iteration < iteration).slice(-POINTS_MAX);
    if (iteration > 0) {
      this.#reported.push({iteration, loss: job.loss});
    }
    this.#draw();
  }

  close() {
    this.#chart.destroy();
    this.#chart = null;
  }

  #draw() {
    if (!this.#chart) {
      return;
    }
    const committed = this.#history.at(-1)?.iteration ?? 0;
    const points = [...this.#history, ...this.#reported.filter(point => point.iteration > committed)];
    this.#chart.setSize({width: find('#loss .chart').clientWidth, height: HEIGHT});
    this.#chart.setData([
      points.map(point => point.iteration),
      points.map(point => point.iteration <= committed ? point.loss : null),
      points.map(point => point.iteration >= committed ? point.loss : null),
    ]);
    const last = points.at(-1);
    find('#loss small').textContent = last ? `${figure(last.loss)} at iteration ${count(last.iteration)}` : '';
  }
}
