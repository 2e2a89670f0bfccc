// Text from the cluster enters the page only through these, and so never as markup.

function fill(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat().filter(child => child != null));
  return element;
}

export const find = selector => document.querySelector(selector);
export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

/** Columns are pairs of a heading and a function from a row to its cell. */
export function showTable(selector, rows, columns, whenEmpty) {
  const table = html('table', {},
    html('tr', {}, columns.map(([heading]) => html('th', {}, heading))),
    rows.map(row => html('tr', {}, columns.map(([, cell]) => html('td', {}, cell(row))))));
  show(selector, rows.length ? table : html('p', {class: 'empty'}, whenEmpty));
}

/** Leaves the page alone if nothing has changed, so that the user's selection survives. */
export function show(selector, element) {
  if (!element.isEqualNode(find(selector).firstChild)) {
    find(selector).replaceChildren(element);
  }
}

const unlessNull = format => value => value == null ? '' : format(Number(value));

export const count = unlessNull(value => Math.round(value).toLocaleString('en'));
export const figure = unlessNull(value => value.toPrecision(4));
export const bytes = unlessNull(value => {
  const unit = Math.min(5, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${(value / 1000 ** unit).toFixed(unit ? 1 : 0)} ${['B', 'kB', 'MB', 'GB', 'TB', 'PB'][unit]}`;
});
export const clock = unlessNull(seconds => {
  const digits = value => String(Math.floor(value)).padStart(2, '0');
  return `${Math.floor(seconds / 3600)}:${digits(seconds / 60 % 60)}:${digits(seconds % 60)}`;
});
export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);
