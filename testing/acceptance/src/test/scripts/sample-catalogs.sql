-- Every cluster can generate the TPC's sample data.
SELECT name FROM tpch.tiny.region ORDER BY regionkey LIMIT 2;
> name
> AFRICA
> AMERICA

SELECT count(*) AS stores FROM tpcds.tiny.store;
> stores
> 2

-- An error is output like any other.
SELECT nope FROM tpch.tiny.region;
> ERROR: line 1:8: Column 'nope' cannot be resolved
