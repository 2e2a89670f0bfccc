// node run-sql.js SERVER SCHEMA STATEMENT...   prints each row on a line, with tabs between its values
const {BasicAuth, Trino} = require('trino-client');

async function main(server, schema, ...statements) {
  const trino = Trino.create({server, catalog: 'weft', schema, auth: new BasicAuth('node')});
  for (const statement of statements) {
    for await (const page of await trino.query(statement)) {
      if (page.error) {
        throw new Error(page.error.message);
      }
      page.data?.forEach(row => console.log(row.join('\t')));
    }
  }
}

main(...process.argv.slice(2));
