// Trino's client protocol. The console knows nothing that its user could not ask for in SQL.

export class SignInNeeded extends Error {}

const BUSY_STATUSES = [429, 502, 503, 504];
const BUSY_ATTEMPTS = 20;

/** What a gateway leaves its client to remember and send back: session properties, such as the time zone, and prepared statements. */
const SETTINGS = [
  {header: 'X-Trino-Session', set: 'X-Trino-Set-Session', clear: 'X-Trino-Clear-Session'},
  {header: 'X-Trino-Prepared-Statement', set: 'X-Trino-Added-Prepare', clear: 'X-Trino-Deallocated-Prepare'},
];

export const quoted = name => `"${name.replaceAll('"', '""')}"`;
export const literal = text => `'${text.replaceAll("'", "''")}'`;
export const pause = millis => new Promise(resolve => setTimeout(resolve, millis));

/** A BIGINT may have more digits than a JavaScript number. */
const keepLargeIntegers = (_, value, context) =>
  Number.isInteger(value) && !Number.isSafeInteger(value) ? context?.source ?? value : value;

export class Client {
  #headers = {'X-Trino-Source': 'weft-console', 'X-Trino-Catalog': 'weft', 'X-Trino-Schema': 'main', 'X-Trino-Client-Capabilities': 'PARAMETRIC_DATETIME'};
  #settings = new Map(SETTINGS.map(({header}) => [header, new Map()]));

  /** The password stays in this object: with no cookie and nothing cached, no other site can act as the user. */
  constructor(user, password) {
    this.user = user;
    this.password = password;
    if (password) {
      this.#headers.Authorization = 'Basic ' + btoa(String.fromCharCode(...new TextEncoder().encode(`${user}:${password}`)));
    } else {
      this.#headers['X-Trino-User'] = user;
    }
  }

  /** The same user, in a schema of its own. */
  fork() {
    return new Client(this.user, this.password);
  }

  /** The rows as objects. */
  async rows(sql) {
    const {columns, rows} = await this.run(sql);
    return rows.map(row => Object.fromEntries(columns.map((column, index) => [column.name, row[index]])));
  }

  /** Cancels the statement when the signal is raised, or when it has more than rowsMax rows. */
  async run(sql, {rowsMax = 100_000, signal} = {}) {
    const result = {columns: [], rows: [], cutShort: false};
    let page = await this.#request('POST', '/v1/statement', sql);
    while (true) {
      if (page.error) {
        throw new Error(page.error.message);
      }
      result.columns = page.columns ?? result.columns;
      result.rows = result.rows.concat(page.data ?? []);
      result.updateCount = page.updateCount;
      result.cutShort = result.rows.length > rowsMax;
      if (!page.nextUri) {
        break;
      }
      // Only the path, since a tunnel or a proxy may know the gateway by another name.
      const next = new URL(page.nextUri).pathname;
      if (result.cutShort || signal?.aborted) {
        await this.#request('DELETE', next);
        signal?.throwIfAborted();
        break;
      }
      page = await this.#request('GET', next);
    }
    return {...result, rows: result.rows.slice(0, rowsMax)};
  }

  async #request(method, path, body, attempt = 1) {
    const response = await fetch(path, {method, body, headers: this.#headers, credentials: 'omit'}).catch(() => {
      throw new Error('This gateway does not answer. Every gateway serves the console.');
    });
    if (response.status === 401) {
      throw new SignInNeeded(await response.text());
    }
    if (BUSY_STATUSES.includes(response.status) && attempt < BUSY_ATTEMPTS) {
      await pause(100 * attempt);
      return this.#request(method, path, body, attempt + 1);
    }
    if (!response.ok) {
      throw new Error(await response.text());
    }
    this.#remember(response.headers);
    return method === 'DELETE' ? null : JSON.parse(await response.text(), keepLargeIntegers);
  }

  #remember(headers) {
    for (const part of ['Catalog', 'Schema']) {
      this.#headers[`X-Trino-${part}`] = headers.get(`X-Trino-Set-${part}`) ?? this.#headers[`X-Trino-${part}`];
    }
    // Names and values arrive URL-encoded, and go back as they came.
    const items = header => headers.get(header)?.split(/,\s*/) ?? [];
    for (const {header, set, clear} of SETTINGS) {
      const byName = this.#settings.get(header);
      items(set).forEach(pair => byName.set(pair.split('=')[0], pair));
      items(clear).forEach(name => byName.delete(name));
      if (byName.size > 0) {
        this.#headers[header] = [...byName.values()].join(',');
      } else {
        delete this.#headers[header];
      }
    }
  }
}
