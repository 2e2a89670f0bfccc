package dev.weft.sql.io.generate;

import static dev.weft.sql.io.generate.Dataset.column;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.TimestampType.TIMESTAMP_MILLIS;

import io.trino.spi.function.table.Descriptor;
import java.util.List;

/** Readings taken every six hours from each shipment. Those that will be late are shaken harder. */
public record Sensors(Freight freight) implements Dataset {
    private static final int READINGS = 4;

    @Override
    public List<Descriptor.Field> columns() {
        return List.of(
                column("reading_id", BIGINT),
                column("shipment_id", BIGINT),
                column("read_at", TIMESTAMP_MILLIS),
                column("temperature_c", DOUBLE),
                column("humidity_pct", DOUBLE),
                column("shock_g", DOUBLE));
    }

    @Override
    public long rowCount() {
        return freight.shipmentCount() * READINGS;
    }

    @Override
    public void write(long row, RowWriter out) {
        long shipmentId = row / READINGS + 1;
        Freight.Shipment shipment = freight.shipment(shipmentId);
        var rowRandom = new RowRandom(freight.seed(), "sensors", row);
        double yearGone = (double) row / rowCount();
        out.integer(row + 1).integer(shipmentId);
        out.integer(shipment.micros() + row % READINGS * Freight.DAY_MICROS / READINGS);
        out.measure(rowRandom.chance(0.01) ? Double.NaN : 22 - 36 * Math.abs(yearGone - 0.5) + 4 * rowRandom.bell());
        out.measure(rowRandom.chance(0.08) ? Double.NaN : 60 + 11 * rowRandom.bell());
        out.measure(StrictMath.exp(0.5 * rowRandom.bell() + (shipment.late() ? 0.3 : 0)));
    }
}
