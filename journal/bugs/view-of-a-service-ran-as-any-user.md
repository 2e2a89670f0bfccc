# A view in an attached catalog service ran with the rights of whichever user it named

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on 8d073bea
- **Reproduction:** none
- **Test:** `RightsTest.aViewOfACatalogServiceReadsOnlyItsOwnCatalog`

**How it showed.** A user had only `SELECT` on an attached service. With another program she put a view over one of Weft's tables into that service, with the property `trino.run-as-owner = admin`, and read the table through it.

**Cause.** Trino takes a view's owner from the connector, and the connector takes it from the service, which knows nothing of Weft's users.

**Fix.** Where rights are enforced, `AttachedViews` gives every view and materialized view of an attached catalog a stand-in for an owner, who may read that catalog and nothing else that needs a right.
To run such a view as its reader would not do: an administrator's view or model over it would then lend its rights to whoever can rewrite it in the service. Materialized views take the same way, and were not tried.

**Cost.** In such a cluster a view in a service can no longer read Weft's tables or another attached catalog, even if an administrator made it. Nor can it call that catalog's own functions. Make such a view in Weft. `SHOW CREATE VIEW` says `SECURITY DEFINER` for every view of a service.

**Second look.** With passwords on, views that named `admin` as their owner could not read Weft's tables, views or audit log, or a second catalog, and lists of queries and tables showed only what their reader may see. No user or role can take the stand-in's name. Views within the catalog still work, also below a view of Weft's, but one that calls the catalog's function `bucket` is now refused.
