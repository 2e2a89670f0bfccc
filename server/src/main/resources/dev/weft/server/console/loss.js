import {quoted} from './client.js';
import {count, figure, find} from './dom.js';
import uPlot from './uPlot.esm.js';

const POINTS_MAX = 500;
const HEIGHT = 250;
const JOBS_COMPARED = 7;

/** The training loss is averaged over up to this share of its points. */
const SMOOTHING = 0.02;

const AXIS = {stroke: '#66727f', grid: {stroke: '#eef1f4'}, ticks: {show: false}};
const TRAINING = '#2a9d8f';
const HELD_OUT = '#7b3fb5';

const series = (label, stroke, more) => ({label, stroke, width: 2, spanGaps: true, value: (_, loss) => figure(loss), ...more});
const shortly = (_, values) => values.map(value => value.toLocaleString('en', {notation: 'compact', maximumSignificantDigits: 3}));

function chartIn(selector, xLabel, lines, moreAxes = []) {
  const holder = find(selector);
  holder.replaceChildren();
  return new uPlot({
    width: holder.clientWidth,
    height: HEIGHT,
    scales: {x: {time: false}},
    axes: [AXIS, {...AXIS, size: 60}, ...moreAxes],
    cursor: {drag: {x: false}},
    series: [{label: xLabel}, ...lines],
  }, [[], ...lines.map(() => [])], holder);
}

/** A running average, which follows the first points closely because their losses fall fast. */
function smoothed(losses) {
  const weightMin = 1 / Math.max(1, SMOOTHING * losses.length);
  let average;
  return losses.map((loss, index) => average = index ? average + Math.max(weightMin, 10 / (index + 10)) * (loss - average) : loss);
}

/** The cluster averages the history down to a few hundred points, however long it is. */
function readHistory(client, model, after, upTo, pointsMax) {
  const stride = Math.max(1, Math.ceil((upTo - after) / pointsMax));
  return client.rows(`
    SELECT max(iteration) AS iteration, avg(loss) AS loss, max_by(holdout_loss, iteration) FILTER (WHERE holdout_loss IS NOT NULL) AS held_out
    FROM ${quoted(model)}.history WHERE iteration > ${after} AND iteration <= ${upTo}
    GROUP BY (iteration - ${after} - 1) / ${stride} ORDER BY 1`);
}

/** One model's training and held-out loss: the committed history, and then what its job has reported since. */
export class LossCurve {
  #model;
  #chart;
  #history = [];
  #reported = [];

  /** A regression's held-out loss is in the units of its label and its training loss is not, so each has an axis. */
  constructor(model) {
    this.#model = model.model;
    const apart = model.task === 'regression';
    this.#chart = chartIn('#loss .chart', 'iteration', [
      series('batches', TRAINING + '40', {width: 1}),
      series('smoothed', TRAINING),
      series('not yet committed', '#f2a541'),
      series(apart ? 'held-out (right axis)' : 'held-out', HELD_OUT, {scale: apart ? 'held' : 'y'}),
    ], apart ? [{...AXIS, scale: 'held', side: 1, size: 60, stroke: HELD_OUT, grid: {show: false}, values: shortly}] : []);
    this.#draw();
  }

  async read(client, version) {
    this.#history = await readHistory(client, this.#model, 0, version, POINTS_MAX);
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
    const averages = smoothed(points.map(point => point.loss));
    this.#chart.setSize({width: find('#loss .chart').clientWidth, height: HEIGHT});
    this.#chart.setData([
      points.map(point => point.iteration),
      points.map(point => point.iteration <= committed ? point.loss : null),
      points.map((point, index) => point.iteration <= committed ? averages[index] : null),
      points.map((point, index) => point.iteration >= committed ? averages[index] : null),
      points.map(point => point.held_out ?? null),
    ]);
    const heldOut = points.findLast(point => point.held_out != null)?.held_out;
    find('#loss small').textContent = points.length
      ? `${figure(averages.at(-1))} at iteration ${count(points.at(-1).iteration)}${heldOut == null ? '' : `; held-out ${figure(heldOut)}`}`
      : '';
  }
}

/** The training loss of a model's last jobs, each from its own start, so that a night which went differently stands out. */
export class JobCurves {
  #model;
  #chart;
  #curves = new Map();
  #drawn = '';
  #open = true;

  constructor(model) {
    this.#model = model.model;
    find('#nights .chart').replaceChildren();
    find('#nights small').textContent = '';
  }

  /** The jobs come newest first. The curve of each is read again only when it has committed more. */
  async read(client, jobs) {
    const shown = jobs.filter(job => job.committed_version > job.start_version).slice(0, JOBS_COMPARED);
    const keyOf = job => `${job.job_id}:${job.committed_version}:${job.published}`;
    const curves = new Map();
    for (const job of shown) {
      curves.set(keyOf(job), this.#curves.get(keyOf(job))
        ?? await readHistory(client, this.#model, job.start_version, job.committed_version, POINTS_MAX / 5));
    }
    this.#curves = curves;
    const drawn = String([...curves.keys(), find('#nights .chart').clientWidth]);
    if (this.#open && shown.length && drawn !== this.#drawn) {
      this.#drawn = drawn;
      this.#draw(shown, [...curves.values()]);
    }
  }

  close() {
    this.#open = false;
    this.#chart?.destroy();
  }

  #draw(jobs, curves) {
    this.#chart?.destroy();
    const colourOf = (job, index) => job.published === false ? '#cf3b3b' : index ? '#9aa5b1' : TRAINING;
    this.#chart = chartIn('#nights .chart', 'iterations into the job', jobs.map((job, index) =>
      series(job.started, colourOf(job, index), {width: index ? 1 : 2.5, points: {show: curves[index].length < 2}})));
    this.#chart.setData(uPlot.join(curves.map((points, index) =>
      [points.map(point => point.iteration - jobs[index].start_version), smoothed(points.map(point => point.loss))])));
    find('#nights small').textContent = `${jobs.length} ${jobs.length > 1 ? 'jobs' : 'job'}; red if not published`;
  }
}
