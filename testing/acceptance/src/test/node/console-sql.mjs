// Runs statements one after another through the console's own client, and prints the first value of each, or its error.
import {readFileSync} from 'node:fs';

const [source, server, ...statements] = process.argv.slice(2);
const fetchFrom = fetch;
globalThis.fetch = (path, options) => fetchFrom(new URL(path, server), options);
const {Client} = await import('data:text/javascript;base64,' + readFileSync(source, 'base64'));
const client = new Client('console');
for (const statement of statements) {
  console.log(await client.run(statement).then(result => result.rows[0]?.[0] ?? 'done', error => error.message));
}
