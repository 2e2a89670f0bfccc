# A table that was made `LIKE` another got that one's folders, past the check of who may choose them

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a tester of the clients and connectors, who suspected it on 8d073bea
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aTableThatIsLikeAnotherGetsItsPropertiesButNotItsFolders`

**How it showed.** Through a REST catalog, an administrator's `CREATE OR REPLACE TABLE u (LIKE t INCLUDING PROPERTIES)` made a second table in the folders of `t`. Without `OR REPLACE`, which other users may not use, the statement was refused because that location held files. So by reading, a user who may only create and read tables got that far only if `t` kept all its files outside its location; that was not run. In a folder the statement always failed, which the test shows.

**Cause.** Trino copies all the other table's properties, and shows the check of rights only those that the statement spells out.

**Fix.** `CreationMends` leaves `location` and `data_location` out of what is inherited. The case through a REST catalog was run again.

**Cost.** None. An administrator can still name either place.

**Second look.** A user who is no administrator made tables `LIKE` one with a `data_location`, through a REST catalog and in a folder, and each got its own folder. Naming a place in capitals or through `extra_properties` was refused. Through the REST catalog that user could still put a table into another's folder by slashes in its name, which was [a separate bug](name-with-slashes-chose-a-folder.md).
