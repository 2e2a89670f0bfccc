# Dither
