package dev.weft.sql.io.generate;

import static dev.weft.sql.io.generate.Dataset.column;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.VarcharType.VARCHAR;

import io.trino.spi.function.table.Descriptor;
import java.util.List;

/** The routes that shipments take. */
public record Lanes(Freight freight) implements Dataset {
    @Override
    public List<Descriptor.Field> columns() {
        return List.of(
                column("lane_id", BIGINT),
                column("origin", VARCHAR),
                column("destination", VARCHAR),
                column("mode", VARCHAR),
                column("distance_km", DOUBLE));
    }

    @Override
    public long rowCount() {
        return freight.laneCount();
    }

    @Override
    public void write(long row, RowWriter out) {
        Freight.Lane lane = freight.lane(row + 1);
        out.integer(row + 1).text(lane.origin()).text(lane.destination());
        out.text(lane.mode()).measure(lane.distanceKm());
    }
}
