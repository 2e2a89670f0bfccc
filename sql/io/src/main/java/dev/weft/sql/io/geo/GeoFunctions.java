package dev.weft.sql.io.geo;

import static io.trino.spi.type.StandardTypes.DOUBLE;

import dev.weft.sql.spi.Extension;
import io.trino.spi.Plugin;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.function.Description;
import io.trino.spi.function.ScalarFunction;
import io.trino.spi.function.SqlType;
import java.util.List;
import java.util.Set;

/** Has the name, arguments and radius of the Earth of Trino's own function, so that queries carry over. */
public final class GeoFunctions implements Extension, Plugin {
    private static final double EARTH_RADIUS_KM = 6371.01;

    @Override
    public List<Plugin> plugins() {
        return List.of(this);
    }

    @Override
    public Set<Class<?>> getFunctions() {
        return Set.of(GeoFunctions.class);
    }

    /** This form is accurate for near and for opposite points. It uses StrictMath, because a model's source must give the same bits on every processor. */
    @ScalarFunction("great_circle_distance")
    @Description("The distance in kilometres between two points on the Earth, given in degrees")
    @SqlType(DOUBLE)
    public static double greatCircleDistance(
            @SqlType(DOUBLE) double latitude1,
            @SqlType(DOUBLE) double longitude1,
            @SqlType(DOUBLE) double latitude2,
            @SqlType(DOUBLE) double longitude2) {
        double from = radians("Latitude", latitude1, 90);
        double to = radians("Latitude", latitude2, 90);
        double across = radians("Longitude", longitude2, 180) - radians("Longitude", longitude1, 180);
        double east = StrictMath.cos(to) * StrictMath.sin(across);
        double north = StrictMath.cos(from) * StrictMath.sin(to)
                - StrictMath.sin(from) * StrictMath.cos(to) * StrictMath.cos(across);
        double along = StrictMath.sin(from) * StrictMath.sin(to)
                + StrictMath.cos(from) * StrictMath.cos(to) * StrictMath.cos(across);
        return EARTH_RADIUS_KM * StrictMath.atan2(StrictMath.hypot(east, north), along);
    }

    private static double radians(String name, double degrees, int limit) {
        if (!(Math.abs(degrees) <= limit)) {
            throw new TrinoException(
                    StandardErrorCode.INVALID_FUNCTION_ARGUMENT,
                    "%s must be between -%d and %d".formatted(name, limit, limit));
        }
        return StrictMath.toRadians(degrees);
    }
}
