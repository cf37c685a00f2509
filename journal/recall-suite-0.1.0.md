# The recall suite on release 0.1.0

The whole output of one run of [the suite](recall-suite.md) with `--compare constant all-lists reported`. Bold recalls miss 0.95.

| Case | Recall | Scanned rows | Share | nprobe | Constant nprobe | Its share | All lists | Reported |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| catalog/l2/unseen/k=10 | 0.981 ± 0.002 | 13,971 | 14.0% | 40.3 | 26 of 316 | 8.9% | 0.9958 | 0.985 |
| catalog/l2/unseen/k=50 | 0.965 ± 0.002 | 13,971 | 14.0% | 40.3 | 33 of 316 | 11.3% | 0.9932 | 0.969 |
| catalog/l2/profiles/k=50 | **0.883 ± 0.003** | 15,104 | 15.1% | 38.0 | 64 of 316 | 24.6% | 0.9989 | 0.971 |
| catalog/l2/unseen/independent-2%/k=50 | 0.998 ± 0.000 | 1,981 | 100.0% | 316.0 | 94 of 316 | 31.6% | 0.9976 | 0.967 |
| catalog/l2/unseen/k=1 | 0.998 ± 0.002 | 13,971 | 14.0% | 40.3 | 14 of 316 | 4.8% | 1.0000 | 1.000 |
| catalog/l2/unseen/k=200 | **0.934 ± 0.002** | 13,971 | 14.0% | 40.3 | 48 of 316 | 16.4% | 0.9956 | 0.935 |
| catalog/l2/unseen/k=1000 | **0.854 ± 0.004** | 14,032 | 14.0% | 40.7 | 69 of 316 | 23.3% | 0.9966 | 0.846 |
| catalog/l2/unseen/k=10000 | **0.549 ± 0.008** | 13,041 | 13.0% | 38.0 | 139 of 316 | 46.9% | 0.9971 | 0.850 |
| catalog/cosine/unseen/k=10 | 0.980 ± 0.002 | 11,093 | 11.1% | 34.2 | 22 of 316 | 7.1% | 0.9954 | 0.971 |
| catalog/cosine/unseen/k=50 | 0.963 ± 0.002 | 11,093 | 11.1% | 34.2 | 29 of 316 | 9.3% | 0.9942 | 0.961 |
| catalog/cosine/profiles/k=50 | **0.737 ± 0.005** | 10,403 | 10.4% | 33.0 | 111 of 316 | 34.9% | 0.9964 | 0.958 |
| catalog/cosine/unseen/independent-2%/k=50 | 0.998 ± 0.000 | 1,981 | 100.0% | 316.0 | 86 of 316 | 27.2% | 0.9978 | 0.962 |
| catalog/cosine/unseen/k=1 | 0.990 ± 0.004 | 11,093 | 11.1% | 34.2 | 17 of 316 | 5.5% | 0.9960 | 1.000 |
| catalog/cosine/unseen/k=200 | **0.936 ± 0.002** | 11,093 | 11.1% | 34.2 | 40 of 316 | 12.8% | 0.9973 | 0.940 |
| catalog/cosine/unseen/k=1000 | **0.856 ± 0.004** | 10,928 | 10.9% | 33.8 | 62 of 316 | 19.7% | 0.9976 | 0.861 |
| catalog/cosine/unseen/k=10000 | **0.557 ± 0.017** | 12,280 | 12.3% | 37.0 | 136 of 316 | 43.0% | 0.9974 | 0.860 |
| catalog/dot/unseen/k=10 | 0.976 ± 0.002 | 9,830 | 9.8% | 55.0 | 42 of 316 | 7.2% | 0.9998 | 0.981 |
| catalog/dot/unseen/k=50 | 0.962 ± 0.001 | 9,830 | 9.8% | 55.0 | 50 of 316 | 8.8% | 0.9996 | 0.959 |
| catalog/dot/profiles/k=50 | **0.880 ± 0.002** | 8,235 | 8.2% | 55.0 | 85 of 316 | 13.8% | 0.9991 | 0.961 |
| catalog/dot/unseen/independent-2%/k=50 | 1.000 ± 0.000 | 1,981 | 100.0% | 316.0 | 112 of 316 | 24.7% | 0.9996 | 0.963 |
| catalog/dot/unseen/k=1 | 0.992 ± 0.004 | 9,830 | 9.8% | 55.0 | 35 of 316 | 5.8% | 1.0000 | 1.000 |
| catalog/dot/unseen/k=200 | **0.942 ± 0.001** | 9,830 | 9.8% | 55.0 | 60 of 316 | 10.9% | 0.9996 | 0.939 |
| catalog/dot/unseen/k=1000 | **0.878 ± 0.003** | 9,846 | 9.8% | 55.0 | 85 of 316 | 16.7% | 0.9996 | 0.875 |
| catalog/dot/unseen/k=10000 | **0.862 ± 0.037** | 47,968 | 48.0% | 167.2 | 167 of 316 | 39.1% | 0.9996 | 0.876 |
| catalog-relisted/l2/unseen/k=10 | **0.219 ± 0.015** | 568 | 0.6% | 1.3 | none |  | 0.6436 | 1.000 |
| catalog-relisted/l2/unseen/k=50 | **0.324 ± 0.018** | 568 | 0.6% | 1.3 | none |  | 0.7724 | 1.000 |
| catalog-relisted/l2/copies/k=10 | 1.000 ± 0.000 | 378 | 0.4% | 1.0 | 1 of 316 | 0.4% | 1.0000 | 1.000 |
| catalog-relisted/l2/copies/k=50 | 1.000 ± 0.000 | 378 | 0.4% | 1.0 | 1 of 316 | 0.4% | 1.0000 | 1.000 |
| catalog-relisted/l2/copies/k=200 | **0.545 ± 0.010** | 543 | 0.5% | 1.4 | none |  | 0.8438 | 0.528 |
| catalog-relisted/cosine/unseen/k=10 | **0.309 ± 0.017** | 1,077 | 1.1% | 2.0 | none |  | 0.6206 | 1.000 |
| catalog-relisted/cosine/unseen/k=50 | **0.453 ± 0.019** | 1,077 | 1.1% | 2.0 | none |  | 0.7606 | 1.000 |
| catalog-relisted/cosine/copies/k=10 | 1.000 ± 0.000 | 368 | 0.4% | 1.0 | 1 of 316 | 0.4% | 1.0000 | 1.000 |
| catalog-relisted/cosine/copies/k=50 | 1.000 ± 0.000 | 368 | 0.4% | 1.0 | 1 of 316 | 0.4% | 1.0000 | 1.000 |
| catalog-relisted/cosine/copies/k=200 | **0.558 ± 0.009** | 461 | 0.5% | 1.2 | none |  | 0.8533 | 0.518 |
| catalog-relisted/dot/unseen/k=10 | 0.980 ± 0.002 | 16,716 | 16.7% | 70.0 | 49 of 316 | 11.2% | 0.9998 | 0.986 |
| catalog-relisted/dot/unseen/k=50 | 0.959 ± 0.002 | 16,716 | 16.7% | 70.0 | 64 of 316 | 15.1% | 0.9996 | 0.968 |
| catalog-relisted/dot/copies/k=10 | 0.981 ± 0.002 | 16,702 | 16.7% | 70.0 | 45 of 316 | 10.2% | 0.9998 | 0.979 |
| catalog-relisted/dot/copies/k=50 | 0.966 ± 0.002 | 16,702 | 16.7% | 70.0 | 59 of 316 | 13.8% | 0.9997 | 0.968 |
| catalog-relisted/dot/copies/k=200 | **0.939 ± 0.002** | 16,702 | 16.7% | 70.0 | 83 of 316 | 20.2% | 0.9996 | 0.941 |
| embedding/l2/unseen/k=10 | 0.977 ± 0.003 | 33,836 | 33.8% | 98.0 | 45 of 316 | 14.6% | 0.9998 | 0.981 |
| embedding/l2/unseen/k=50 | 0.969 ± 0.003 | 33,836 | 33.8% | 98.0 | 69 of 316 | 23.3% | 0.9999 | 0.962 |
| embedding/l2/profiles/k=50 | **0.703 ± 0.006** | 38,631 | 38.6% | 98.0 | 219 of 316 | 74.8% | 1.0000 | 0.960 |
| embedding/l2/unseen/independent-2%/k=50 | 1.000 ± 0.000 | 1,981 | 100.0% | 316.0 | 172 of 316 | 59.3% | 0.9999 | 0.973 |
| embedding/l2/unseen/k=1 | 0.994 ± 0.003 | 33,836 | 33.8% | 98.0 | 26 of 316 | 8.1% | 1.0000 | 0.990 |
| embedding/l2/unseen/k=200 | 0.955 ± 0.003 | 33,836 | 33.8% | 98.0 | 98 of 316 | 33.8% | 0.9999 | 0.947 |
| embedding/l2/unseen/k=1000 | **0.925 ± 0.004** | 33,701 | 33.7% | 98.0 | 139 of 316 | 48.3% | 0.9999 | 0.923 |
| embedding/l2/unseen/k=10000 | **0.803 ± 0.019** | 34,189 | 34.2% | 98.0 | 219 of 316 | 73.3% | 1.0000 | 0.922 |
| embedding/cosine/unseen/k=10 | 0.980 ± 0.003 | 33,713 | 33.7% | 102.2 | 51 of 316 | 16.0% | 0.9996 | 0.986 |
| embedding/cosine/unseen/k=50 | 0.971 ± 0.003 | 33,713 | 33.7% | 102.2 | 72 of 316 | 23.2% | 0.9998 | 0.971 |
| embedding/cosine/profiles/k=50 | **0.874 ± 0.004** | 34,302 | 34.3% | 100.0 | 168 of 316 | 56.7% | 1.0000 | 0.957 |
| embedding/cosine/unseen/independent-2%/k=50 | 1.000 ± 0.000 | 1,981 | 100.0% | 316.0 | 172 of 316 | 56.3% | 1.0000 | 0.977 |
| embedding/cosine/unseen/k=1 | 0.988 ± 0.005 | 33,713 | 33.7% | 102.2 | 27 of 316 | 8.3% | 1.0000 | 0.980 |
| embedding/cosine/unseen/k=200 | 0.958 ± 0.003 | 33,713 | 33.7% | 102.2 | 94 of 316 | 30.7% | 0.9999 | 0.958 |
| embedding/cosine/unseen/k=1000 | **0.931 ± 0.004** | 33,937 | 33.9% | 102.6 | 134 of 316 | 44.2% | 0.9999 | 0.931 |
| embedding/cosine/unseen/k=10000 | **0.814 ± 0.018** | 33,296 | 33.3% | 100.0 | 220 of 316 | 71.5% | 0.9999 | 0.931 |
| embedding/dot/unseen/k=10 | 0.960 ± 0.003 | 25,773 | 25.8% | 110.4 | 110 of 316 | 25.6% | 0.9996 | 0.954 |
| embedding/dot/unseen/k=50 | 0.961 ± 0.002 | 25,773 | 25.8% | 110.4 | 101 of 316 | 23.1% | 0.9996 | 0.961 |
| embedding/dot/profiles/k=50 | 0.961 ± 0.001 | 23,725 | 23.7% | 110.0 | 101 of 316 | 21.4% | 1.0000 | 0.959 |
| embedding/dot/unseen/independent-2%/k=50 | 1.000 ± 0.000 | 1,981 | 100.0% | 316.0 | 145 of 316 | 36.7% | 0.9996 | 0.959 |
| embedding/dot/unseen/k=1 | **0.940 ± 0.011** | 25,773 | 25.8% | 110.4 | 120 of 316 | 28.3% | 1.0000 | 0.910 |
| embedding/dot/unseen/k=200 | 0.951 ± 0.001 | 25,773 | 25.8% | 110.4 | 110 of 316 | 25.6% | 0.9996 | 0.951 |
| embedding/dot/unseen/k=1000 | **0.917 ± 0.002** | 25,561 | 25.6% | 110.0 | 143 of 316 | 35.0% | 0.9996 | 0.917 |
| embedding/dot/unseen/k=10000 | **0.779 ± 0.012** | 25,813 | 25.8% | 110.0 | 199 of 316 | 52.1% | 0.9997 | 0.914 |
| embedding-relisted/l2/unseen/k=10 | **0.421 ± 0.022** | 956 | 1.0% | 1.6 | 35 of 316 | 14.8% | 0.9998 | 1.000 |
| embedding-relisted/l2/unseen/k=50 | **0.419 ± 0.022** | 956 | 1.0% | 1.6 | 35 of 316 | 14.8% | 0.9992 | 1.000 |
| embedding-relisted/l2/copies/k=10 | 0.999 ± 0.001 | 426 | 0.4% | 1.0 | 1 of 316 | 0.4% | 0.9988 | 1.000 |
| embedding-relisted/l2/copies/k=50 | 0.999 ± 0.001 | 426 | 0.4% | 1.0 | 1 of 316 | 0.4% | 0.9986 | 1.000 |
| embedding-relisted/l2/copies/k=200 | **0.514 ± 0.010** | 693 | 0.7% | 1.5 | 32 of 316 | 13.6% | 0.9998 | 0.515 |
| embedding-relisted/cosine/unseen/k=10 | **0.427 ± 0.022** | 959 | 1.0% | 1.7 | 29 of 316 | 11.0% | 0.9978 | 1.000 |
| embedding-relisted/cosine/unseen/k=50 | **0.427 ± 0.022** | 959 | 1.0% | 1.7 | 29 of 316 | 11.0% | 0.9989 | 1.000 |
| embedding-relisted/cosine/copies/k=10 | 1.000 ± 0.000 | 397 | 0.4% | 1.0 | 1 of 316 | 0.4% | 1.0000 | 1.000 |
| embedding-relisted/cosine/copies/k=50 | 1.000 ± 0.000 | 397 | 0.4% | 1.0 | 1 of 316 | 0.4% | 0.9997 | 1.000 |
| embedding-relisted/cosine/copies/k=200 | **0.514 ± 0.010** | 590 | 0.6% | 1.4 | 27 of 316 | 10.3% | 0.9998 | 0.500 |
| embedding-relisted/dot/unseen/k=10 | **0.905 ± 0.005** | 20,790 | 20.8% | 69.6 | 108 of 316 | 32.4% | 0.9998 | 0.997 |
| embedding-relisted/dot/unseen/k=50 | **0.866 ± 0.004** | 20,790 | 20.8% | 69.6 | 129 of 316 | 38.9% | 0.9998 | 0.964 |
| embedding-relisted/dot/copies/k=10 | 0.997 ± 0.001 | 20,286 | 20.3% | 68.0 | 6 of 316 | 1.9% | 1.0000 | 0.996 |
| embedding-relisted/dot/copies/k=50 | 0.963 ± 0.002 | 20,286 | 20.3% | 68.0 | 57 of 316 | 17.0% | 0.9998 | 0.958 |
| embedding-relisted/dot/copies/k=200 | **0.873 ± 0.003** | 20,286 | 20.3% | 68.0 | 125 of 316 | 37.7% | 0.9996 | 0.870 |
| pixels-relisted/l2/unseen/k=10 | **0.606 ± 0.022** | 420 | 0.4% | 1.1 | 5 of 316 | 1.8% | 0.9984 | 0.983 |
| pixels-relisted/l2/unseen/k=50 | **0.607 ± 0.021** | 420 | 0.4% | 1.1 | 5 of 316 | 1.8% | 0.9994 | 0.995 |
| pixels-relisted/l2/copies/k=10 | 0.984 ± 0.003 | 377 | 0.4% | 1.0 | 1 of 316 | 0.4% | 0.9838 | 0.991 |
| pixels-relisted/l2/copies/k=50 | 0.992 ± 0.001 | 377 | 0.4% | 1.0 | 1 of 316 | 0.4% | 0.9924 | 0.991 |
| pixels-relisted/l2/copies/k=200 | **0.682 ± 0.011** | 552 | 0.6% | 1.4 | 5 of 316 | 1.8% | 0.9999 | 0.649 |
| close-copies/l2/unseen/k=10 | **0.593 ± 0.017** | 100,000 | 100.0% | 316.0 | none |  | 0.5934 | 1.000 |
| close-copies/l2/unseen/k=50 | **0.769 ± 0.012** | 100,000 | 100.0% | 316.0 | none |  | 0.7686 | 0.888 |
| close-copies/l2/copies/k=10 | 1.000 ± 0.000 | 100,000 | 100.0% | 316.0 | 1 of 316 | 0.4% | 1.0000 | 1.000 |
| close-copies/l2/copies/k=50 | **0.894 ± 0.003** | 100,000 | 100.0% | 316.0 | none |  | 0.8936 | 0.898 |
| close-copies/l2/copies/k=200 | **0.837 ± 0.006** | 100,000 | 100.0% | 316.0 | none |  | 0.8365 | 0.836 |
| close-copies/cosine/unseen/k=10 | **0.602 ± 0.017** | 100,000 | 100.0% | 316.0 | none |  | 0.6022 | 1.000 |
| close-copies/cosine/unseen/k=50 | **0.779 ± 0.012** | 100,000 | 100.0% | 316.0 | none |  | 0.7788 | 0.886 |
| close-copies/cosine/copies/k=10 | 1.000 ± 0.000 | 100,000 | 100.0% | 316.0 | 1 of 316 | 0.4% | 1.0000 | 1.000 |
| close-copies/cosine/copies/k=50 | **0.896 ± 0.003** | 100,000 | 100.0% | 316.0 | none |  | 0.8964 | 0.884 |
| close-copies/cosine/copies/k=200 | **0.838 ± 0.006** | 100,000 | 100.0% | 316.0 | none |  | 0.8383 | 0.809 |
| close-copies/dot/unseen/k=10 | 0.969 ± 0.003 | 16,477 | 16.5% | 72.0 | 61 of 316 | 13.7% | 0.9996 | 0.979 |
| close-copies/dot/unseen/k=50 | 0.959 ± 0.002 | 16,477 | 16.5% | 72.0 | 66 of 316 | 14.9% | 0.9998 | 0.962 |
| close-copies/dot/copies/k=10 | 0.973 ± 0.002 | 16,437 | 16.4% | 72.0 | 51 of 316 | 11.1% | 1.0000 | 0.984 |
| close-copies/dot/copies/k=50 | 0.962 ± 0.002 | 16,437 | 16.4% | 72.0 | 66 of 316 | 14.9% | 0.9998 | 0.963 |
| close-copies/dot/copies/k=200 | **0.939 ± 0.002** | 16,437 | 16.4% | 72.0 | 86 of 316 | 20.1% | 0.9997 | 0.939 |
| categories/l2/unseen/k=50 | 1.000 ± 0.000 | 421 | 0.4% | 1.0 | 1 of 316 | 0.4% | 0.9997 | 1.000 |
| categories/l2/profiles/k=50 | **0.029 ± 0.005** | 714 | 0.7% | 1.0 | 108 of 316 | 56.3% | 0.9998 | 1.000 |
| categories/l2/unseen/independent-2%/k=50 | **0.279 ± 0.004** | 107 | 5.4% | 9.5 | 171 of 316 | 74.3% | 0.9998 | 1.000 |
| categories/l2/unseen/independent-20%/k=50 | **0.536 ± 0.007** | 383 | 1.9% | 3.5 | 99 of 316 | 48.7% | 0.9997 | 1.000 |
| categories/l2/unseen/half-of-categories/k=50 | **0.569 ± 0.021** | 642 | 1.3% | 2.5 | 83 of 316 | 41.7% | 0.9994 | 1.000 |
| categories/l2/first/other-categories/k=50 | **0.181 ± 0.012** | 812 | 0.9% | 2.0 | 108 of 316 | 52.6% | 0.9994 | 1.000 |
| categories/cosine/unseen/k=50 | 1.000 ± 0.000 | 386 | 0.4% | 1.0 | 1 of 316 | 0.4% | 0.9998 | 1.000 |
| categories/cosine/profiles/k=50 | **0.588 ± 0.018** | 2,095 | 2.1% | 3.7 | 38 of 316 | 12.2% | 0.9995 | 0.999 |
| categories/cosine/unseen/independent-2%/k=50 | **0.440 ± 0.005** | 103 | 5.2% | 16.5 | 152 of 316 | 48.0% | 0.9998 | 1.000 |
| categories/cosine/unseen/independent-20%/k=50 | **0.605 ± 0.008** | 264 | 1.3% | 4.0 | 83 of 316 | 26.3% | 0.9995 | 0.999 |
| categories/cosine/unseen/half-of-categories/k=50 | **0.637 ± 0.019** | 527 | 1.1% | 3.2 | 74 of 316 | 23.3% | 0.9994 | 1.000 |
| categories/cosine/first/other-categories/k=50 | **0.194 ± 0.013** | 535 | 0.6% | 2.1 | 99 of 316 | 31.3% | 0.9994 | 1.000 |
| categories/dot/unseen/k=50 | 0.992 ± 0.004 | 3,887 | 3.9% | 22.1 | 16 of 316 | 2.7% | 1.0000 | 0.990 |
| categories/dot/profiles/k=50 | **0.601 ± 0.012** | 5,303 | 5.3% | 26.1 | 124 of 316 | 36.8% | 0.9990 | 0.960 |
| categories/dot/unseen/independent-2%/k=50 | 0.999 ± 0.000 | 1,981 | 100.0% | 316.0 | 188 of 316 | 62.3% | 0.9986 | 0.990 |
| categories/dot/unseen/independent-20%/k=50 | **0.862 ± 0.004** | 4,709 | 23.4% | 90.7 | 153 of 316 | 47.9% | 0.9986 | 0.980 |
| categories/dot/unseen/half-of-categories/k=50 | **0.860 ± 0.009** | 10,511 | 21.0% | 83.8 | 141 of 316 | 42.9% | 0.9994 | 0.970 |
| categories/dot/first/other-categories/k=50 | **0.568 ± 0.008** | 7,824 | 8.7% | 44.0 | 161 of 316 | 51.1% | 0.9985 | 0.990 |
| deleted-categories/l2/first/k=50 | **0.065 ± 0.009** | 470 | 0.5% | 1.1 | 108 of 316 | 56.8% | 0.9992 | 1.000 |
| deleted-categories/cosine/first/k=50 | **0.090 ± 0.010** | 405 | 0.4% | 1.1 | 99 of 316 | 34.7% | 0.9992 | 1.000 |
| deleted-categories/dot/first/k=50 | **0.558 ± 0.008** | 7,970 | 8.9% | 40.0 | 160 of 316 | 55.7% | 0.9988 | 1.000 |
| distant-new-categories/l2/unseen/k=50 | 0.968 ± 0.002 | 4,598 | 4.6% | 15.0 | 11 of 316 | 3.4% | 0.9947 | 0.966 |
| distant-new-categories/l2/new/k=50 | **0.757 ± 0.005** | 4,382 | 4.4% | 15.0 | 50 of 316 | 14.7% | 0.9997 | 0.971 |
| distant-new-categories/cosine/unseen/k=50 | 0.979 ± 0.002 | 4,462 | 4.4% | 14.0 | 9 of 316 | 2.9% | 0.9980 | 0.974 |
| distant-new-categories/cosine/new/k=50 | **0.789 ± 0.012** | 19,347 | 19.3% | 47.2 | 229 of 316 | 72.3% | 0.9999 | 0.978 |
| distant-new-categories/dot/unseen/k=50 | 0.982 ± 0.001 | 11,127 | 11.1% | 40.0 | 24 of 316 | 6.3% | 0.9998 | 0.978 |
| distant-new-categories/dot/new/k=50 | **0.672 ± 0.016** | 43,307 | 43.2% | 114.4 | 230 of 316 | 74.3% | 0.9995 | 0.982 |
| nearby-new-categories/l2/unseen/k=50 | 0.971 ± 0.002 | 4,894 | 4.9% | 16.0 | 12 of 316 | 3.7% | 0.9951 | 0.968 |
| nearby-new-categories/l2/new/k=50 | **0.869 ± 0.004** | 4,712 | 4.7% | 16.0 | 27 of 316 | 8.0% | 0.9998 | 0.976 |
| nearby-new-categories/cosine/unseen/k=50 | 0.966 ± 0.002 | 3,499 | 3.5% | 11.0 | 9 of 316 | 2.9% | 0.9976 | 0.967 |
| nearby-new-categories/cosine/new/k=50 | **0.887 ± 0.004** | 3,958 | 3.9% | 11.0 | 18 of 316 | 6.3% | 0.9998 | 0.963 |
| nearby-new-categories/dot/unseen/k=50 | 0.974 ± 0.001 | 8,880 | 8.9% | 32.0 | 23 of 316 | 6.1% | 0.9999 | 0.966 |
| nearby-new-categories/dot/new/k=50 | **0.949 ± 0.002** | 9,064 | 9.0% | 32.0 | 35 of 316 | 10.0% | 0.9992 | 0.977 |
| offset/l2/unseen/k=10 | 0.983 ± 0.002 | 4,518 | 4.5% | 14.3 | 7 of 316 | 2.2% | 0.9960 | 0.976 |
| offset/l2/unseen/k=50 | 0.966 ± 0.002 | 4,518 | 4.5% | 14.3 | 11 of 316 | 3.4% | 0.9950 | 0.969 |
| offset/cosine/unseen/k=10 | 0.984 ± 0.002 | 4,437 | 4.4% | 14.3 | 8 of 316 | 2.5% | 0.9984 | 0.983 |
| offset/cosine/unseen/k=50 | 0.966 ± 0.002 | 4,437 | 4.4% | 14.3 | 12 of 316 | 3.7% | 0.9966 | 0.959 |
| offset/dot/unseen/k=10 | 1.000 ± 0.000 | 291 | 0.3% | 2.0 | 1 of 316 | 0.0% | 1.0000 | 1.000 |
| offset/dot/unseen/k=50 | 1.000 ± 0.000 | 291 | 0.3% | 2.0 | 1 of 316 | 1.1% | 1.0000 | 1.000 |
| duplicates/l2/unseen/k=10 | 0.968 ± 0.008 | 4,490 | 4.5% | 13.2 | 7 of 316 | 2.4% | 1.0000 | 1.000 |
| duplicates/l2/unseen/k=50 | 0.961 ± 0.005 | 4,490 | 4.5% | 13.2 | 10 of 316 | 3.3% | 0.9990 | 0.984 |
| duplicates/cosine/unseen/k=10 | 0.984 ± 0.006 | 3,799 | 3.8% | 11.3 | 7 of 316 | 2.3% | 0.9984 | 1.000 |
| duplicates/cosine/unseen/k=50 | 0.979 ± 0.004 | 3,799 | 3.8% | 11.3 | 8 of 316 | 2.6% | 1.0000 | 0.991 |
| duplicates/dot/unseen/k=10 | 0.978 ± 0.002 | 7,576 | 7.6% | 28.0 | 18 of 316 | 4.7% | 0.9998 | 0.972 |
| duplicates/dot/unseen/k=50 | 0.966 ± 0.002 | 7,576 | 7.6% | 28.0 | 24 of 316 | 6.4% | 0.9998 | 0.959 |
| varying-norms/l2/unseen/k=10 | 0.984 ± 0.002 | 26,291 | 26.3% | 13.4 | 7 of 316 | 19.3% | 0.9990 | 0.980 |
| varying-norms/l2/unseen/k=50 | 0.968 ± 0.002 | 26,291 | 26.3% | 13.4 | 10 of 316 | 23.1% | 0.9994 | 0.967 |
| varying-norms/cosine/unseen/k=10 | 0.983 ± 0.002 | 3,303 | 3.3% | 10.2 | 6 of 316 | 1.9% | 0.9984 | 0.977 |
| varying-norms/cosine/unseen/k=50 | 0.963 ± 0.003 | 3,303 | 3.3% | 10.2 | 9 of 316 | 2.9% | 0.9979 | 0.971 |
| varying-norms/dot/unseen/k=10 | 0.977 ± 0.002 | 2,241 | 2.2% | 31.0 | 20 of 316 | 1.3% | 0.9998 | 0.978 |
| varying-norms/dot/unseen/k=50 | 0.963 ± 0.001 | 2,241 | 2.2% | 31.0 | 28 of 316 | 2.0% | 0.9998 | 0.963 |
| text/l2/unseen/k=10 | 0.972 ± 0.003 | 45,577 | 22.8% | 96.6 | 62 of 447 | 14.7% | 0.9984 | 0.979 |
| text/l2/unseen/k=50 | 0.967 ± 0.002 | 45,577 | 22.8% | 96.6 | 74 of 447 | 17.5% | 0.9991 | 0.970 |
| text/l2/profiles/k=50 | **0.605 ± 0.009** | 47,535 | 23.8% | 96.0 | 250 of 447 | 58.2% | 1.0000 | 0.950 |
| text/l2/unseen/independent-2%/k=50 | 1.000 ± 0.000 | 3,956 | 100.0% | 447.0 | 187 of 447 | 43.4% | 1.0000 | 0.959 |
| text/l2/unseen/k=1 | 0.980 ± 0.006 | 41,860 | 20.9% | 88.5 | 48 of 447 | 11.4% | 1.0000 | 0.980 |
| text/l2/unseen/k=200 | **0.948 ± 0.002** | 41,860 | 20.9% | 88.5 | 97 of 447 | 22.8% | 0.9998 | 0.948 |
| text/l2/unseen/k=1000 | **0.905 ± 0.003** | 41,576 | 20.8% | 88.0 | 148 of 447 | 34.5% | 0.9999 | 0.914 |
| text/l2/unseen/k=10000 | **0.719 ± 0.013** | 41,377 | 20.7% | 88.0 | 271 of 447 | 61.6% | 0.9999 | 0.916 |
| text/cosine/unseen/k=10 | 0.972 ± 0.003 | 36,018 | 18.0% | 78.5 | 50 of 447 | 11.5% | 0.9988 | 0.966 |
| text/cosine/unseen/k=50 | 0.963 ± 0.002 | 36,018 | 18.0% | 78.5 | 65 of 447 | 14.9% | 0.9988 | 0.962 |
| text/cosine/profiles/k=50 | **0.913 ± 0.002** | 37,963 | 19.0% | 78.0 | 110 of 447 | 26.3% | 0.9994 | 0.967 |
| text/cosine/unseen/independent-2%/k=50 | 1.000 ± 0.000 | 3,956 | 100.0% | 447.0 | 171 of 447 | 39.0% | 0.9999 | 0.952 |
| text/cosine/unseen/k=1 | 0.992 ± 0.004 | 35,099 | 17.5% | 76.5 | 32 of 447 | 7.3% | 1.0000 | 0.960 |
| text/cosine/unseen/k=200 | **0.948 ± 0.002** | 35,099 | 17.5% | 76.5 | 83 of 447 | 19.0% | 0.9997 | 0.948 |
| text/cosine/unseen/k=1000 | **0.907 ± 0.003** | 34,826 | 17.4% | 76.0 | 128 of 447 | 29.2% | 0.9999 | 0.913 |
| text/cosine/unseen/k=10000 | **0.723 ± 0.013** | 34,801 | 17.4% | 76.0 | 235 of 447 | 53.3% | 0.9999 | 0.920 |
| text/dot/unseen/k=10 | 0.971 ± 0.002 | 56,909 | 28.5% | 136.0 | 96 of 447 | 19.7% | 0.9994 | 0.978 |
| text/dot/unseen/k=50 | 0.962 ± 0.002 | 56,909 | 28.5% | 136.0 | 125 of 447 | 26.0% | 0.9995 | 0.962 |
| text/dot/profiles/k=50 | **0.852 ± 0.002** | 54,413 | 27.2% | 136.0 | 229 of 447 | 48.2% | 0.9996 | 0.963 |
| text/dot/unseen/independent-2%/k=50 | 1.000 ± 0.000 | 3,956 | 100.0% | 447.0 | 223 of 447 | 48.5% | 0.9997 | 0.961 |
| text/dot/unseen/k=1 | 0.980 ± 0.006 | 56,909 | 28.5% | 136.0 | 74 of 447 | 15.0% | 1.0000 | 0.980 |
| text/dot/unseen/k=200 | **0.949 ± 0.002** | 56,909 | 28.5% | 136.0 | 148 of 447 | 31.1% | 0.9994 | 0.952 |
| text/dot/unseen/k=1000 | **0.918 ± 0.003** | 56,901 | 28.5% | 136.0 | 192 of 447 | 41.1% | 0.9994 | 0.918 |
| text/dot/unseen/k=10000 | **0.805 ± 0.010** | 57,068 | 28.5% | 136.0 | 266 of 447 | 58.3% | 0.9992 | 0.918 |
| text-768/l2/unseen/k=10 | 0.981 ± 0.002 | 19,435 | 19.4% | 58.0 | 26 of 316 | 8.7% | 0.9998 | 0.981 |
| text-768/l2/unseen/k=50 | 0.964 ± 0.002 | 19,435 | 19.4% | 58.0 | 45 of 316 | 14.9% | 0.9998 | 0.968 |
| text-768/l2/profiles/k=50 | **0.507 ± 0.006** | 20,033 | 20.0% | 56.0 | 244 of 316 | 78.9% | 1.0000 | 0.964 |
| text-768/l2/unseen/independent-2%/k=50 | 1.000 ± 0.000 | 1,981 | 100.0% | 316.0 | 145 of 316 | 46.9% | 0.9999 | 0.965 |
| text-768/cosine/unseen/k=10 | 0.983 ± 0.002 | 15,792 | 15.8% | 49.2 | 24 of 316 | 7.7% | 0.9998 | 0.979 |
| text-768/cosine/unseen/k=50 | 0.965 ± 0.002 | 15,792 | 15.8% | 49.2 | 37 of 316 | 11.8% | 0.9995 | 0.965 |
| text-768/cosine/profiles/k=50 | **0.812 ± 0.004** | 15,623 | 15.6% | 48.0 | 105 of 316 | 33.6% | 0.9997 | 0.970 |
| text-768/cosine/unseen/independent-2%/k=50 | 1.000 ± 0.000 | 1,981 | 100.0% | 316.0 | 133 of 316 | 42.1% | 0.9999 | 0.966 |
| text-768/dot/unseen/k=10 | 0.975 ± 0.003 | 25,042 | 25.0% | 86.0 | 61 of 316 | 17.6% | 0.9994 | 0.980 |
| text-768/dot/unseen/k=50 | 0.962 ± 0.002 | 25,042 | 25.0% | 86.0 | 79 of 316 | 22.9% | 0.9998 | 0.968 |
| text-768/dot/profiles/k=50 | **0.854 ± 0.003** | 24,008 | 24.0% | 86.0 | 133 of 316 | 37.8% | 0.9997 | 0.965 |
| text-768/dot/unseen/independent-2%/k=50 | 1.000 ± 0.000 | 1,981 | 100.0% | 316.0 | 158 of 316 | 47.6% | 0.9997 | 0.963 |
| text-relisted/l2/unseen/k=10 | **0.606 ± 0.019** | 1,889 | 1.6% | 3.4 | 34 of 346 | 12.5% | 0.9996 | 0.977 |
| text-relisted/l2/unseen/k=50 | **0.592 ± 0.017** | 1,889 | 1.6% | 3.4 | 37 of 346 | 13.5% | 0.9998 | 0.989 |
| text-relisted/l2/copies/k=10 | 0.990 ± 0.004 | 932 | 0.8% | 2.0 | 1 of 346 | 0.4% | 0.9998 | 0.985 |
| text-relisted/l2/copies/k=50 | 0.982 ± 0.004 | 932 | 0.8% | 2.0 | 1 of 346 | 0.4% | 0.9988 | 0.970 |
| text-relisted/l2/copies/k=200 | **0.621 ± 0.009** | 932 | 0.8% | 2.0 | 41 of 346 | 15.0% | 0.9999 | 0.634 |
| text-relisted/cosine/unseen/k=10 | **0.592 ± 0.019** | 1,451 | 1.2% | 3.1 | 27 of 346 | 8.6% | 0.9996 | 0.989 |
| text-relisted/cosine/unseen/k=50 | **0.576 ± 0.017** | 1,451 | 1.2% | 3.1 | 34 of 346 | 10.7% | 0.9996 | 0.977 |
| text-relisted/cosine/copies/k=10 | 0.993 ± 0.002 | 833 | 0.7% | 2.0 | 1 of 346 | 0.3% | 1.0000 | 0.989 |
| text-relisted/cosine/copies/k=50 | 0.981 ± 0.005 | 833 | 0.7% | 2.0 | 1 of 346 | 0.3% | 0.9996 | 0.972 |
| text-relisted/cosine/copies/k=200 | **0.641 ± 0.009** | 833 | 0.7% | 2.0 | 32 of 346 | 10.0% | 0.9999 | 0.619 |
| text-relisted/dot/unseen/k=10 | **0.883 ± 0.007** | 10,692 | 8.9% | 32.8 | 66 of 346 | 18.2% | 0.9990 | 0.991 |
| text-relisted/dot/unseen/k=50 | **0.843 ± 0.006** | 10,692 | 8.9% | 32.8 | 78 of 346 | 21.7% | 0.9995 | 0.954 |
| text-relisted/dot/copies/k=10 | 0.986 ± 0.004 | 10,357 | 8.6% | 32.0 | 4 of 346 | 1.0% | 1.0000 | 0.983 |
| text-relisted/dot/copies/k=50 | 0.968 ± 0.004 | 10,357 | 8.6% | 32.0 | 14 of 346 | 3.7% | 1.0000 | 0.971 |
| text-relisted/dot/copies/k=200 | **0.859 ± 0.004** | 10,357 | 8.6% | 32.0 | 83 of 346 | 23.2% | 0.9995 | 0.844 |
| images/l2/unseen/k=10 | 0.981 ± 0.002 | 3,914 | 5.8% | 14.3 | 10 of 261 | 4.0% | 0.9996 | 0.991 |
| images/l2/unseen/k=50 | 0.967 ± 0.002 | 3,914 | 5.8% | 14.3 | 12 of 261 | 4.8% | 0.9995 | 0.964 |
| images/l2/profiles/k=50 | **0.707 ± 0.006** | 3,698 | 5.4% | 14.0 | 38 of 261 | 14.8% | 1.0000 | 0.976 |
| images/l2/unseen/independent-2%/k=50 | 1.000 ± 0.000 | 1,369 | 100.0% | 261.0 | 46 of 261 | 18.1% | 0.9999 | 0.963 |
| images/l2/unseen/half-of-categories/k=50 | 0.987 ± 0.002 | 12,446 | 36.6% | 92.1 | 84 of 261 | 32.7% | 0.9996 | 0.966 |
| images/l2/unseen/k=1 | 0.980 ± 0.006 | 3,914 | 5.8% | 14.3 | 9 of 261 | 3.6% | 1.0000 | 0.970 |
| images/l2/unseen/k=200 | **0.931 ± 0.003** | 3,914 | 5.8% | 14.3 | 17 of 261 | 6.8% | 0.9997 | 0.930 |
| images/l2/unseen/k=1000 | **0.818 ± 0.007** | 3,982 | 5.9% | 14.5 | 30 of 261 | 11.9% | 0.9999 | 0.838 |
| images/l2/unseen/k=10000 | **0.839 ± 0.024** | 18,481 | 27.2% | 56.0 | 94 of 261 | 35.9% | 1.0000 | 0.823 |
| images/cosine/unseen/k=10 | 0.984 ± 0.002 | 3,879 | 5.7% | 14.3 | 9 of 261 | 3.6% | 0.9994 | 0.985 |
| images/cosine/unseen/k=50 | 0.970 ± 0.002 | 3,879 | 5.7% | 14.3 | 11 of 261 | 4.4% | 0.9998 | 0.966 |
| images/cosine/profiles/k=50 | **0.824 ± 0.005** | 3,592 | 5.3% | 14.0 | 33 of 261 | 12.5% | 0.9995 | 0.978 |
| images/cosine/unseen/independent-2%/k=50 | 1.000 ± 0.000 | 1,369 | 100.0% | 261.0 | 46 of 261 | 18.0% | 1.0000 | 0.967 |
| images/cosine/unseen/half-of-categories/k=50 | 0.988 ± 0.002 | 12,985 | 38.1% | 94.9 | 80 of 261 | 31.2% | 0.9998 | 0.964 |
| images/cosine/unseen/k=1 | 0.990 ± 0.004 | 3,879 | 5.7% | 14.3 | 7 of 261 | 2.8% | 1.0000 | 1.000 |
| images/cosine/unseen/k=200 | **0.938 ± 0.003** | 3,879 | 5.7% | 14.3 | 16 of 261 | 6.4% | 0.9998 | 0.941 |
| images/cosine/unseen/k=1000 | **0.826 ± 0.007** | 3,849 | 5.7% | 14.2 | 30 of 261 | 11.8% | 0.9999 | 0.833 |
| images/cosine/unseen/k=10000 | **0.844 ± 0.024** | 18,518 | 27.2% | 56.0 | 94 of 261 | 36.0% | 1.0000 | 0.841 |
| images/dot/unseen/k=10 | 0.971 ± 0.003 | 3,720 | 5.5% | 26.3 | 19 of 261 | 3.7% | 0.9996 | 0.972 |
| images/dot/unseen/k=50 | 0.964 ± 0.001 | 3,720 | 5.5% | 26.3 | 22 of 261 | 4.4% | 1.0000 | 0.961 |
| images/dot/profiles/k=50 | **0.940 ± 0.002** | 3,176 | 4.7% | 26.0 | 28 of 261 | 5.2% | 1.0000 | 0.964 |
| images/dot/unseen/independent-2%/k=50 | 1.000 ± 0.000 | 1,369 | 100.0% | 261.0 | 65 of 261 | 16.3% | 0.9999 | 0.960 |
| images/dot/unseen/half-of-categories/k=50 | 0.999 ± 0.000 | 8,058 | 23.7% | 84.3 | 50 of 261 | 12.8% | 0.9998 | 0.964 |
| images/dot/unseen/k=1 | 0.978 ± 0.007 | 3,720 | 5.5% | 26.3 | 20 of 261 | 3.9% | 1.0000 | 0.960 |
| images/dot/unseen/k=200 | **0.934 ± 0.002** | 3,720 | 5.5% | 26.3 | 31 of 261 | 6.6% | 0.9998 | 0.933 |
| images/dot/unseen/k=1000 | **0.834 ± 0.003** | 3,720 | 5.5% | 26.3 | 48 of 261 | 11.0% | 0.9998 | 0.835 |
| images/dot/unseen/k=10000 | **0.923 ± 0.004** | 22,466 | 33.0% | 104.0 | 124 of 261 | 34.6% | 0.9999 | 0.840 |
| images-relisted/l2/unseen/k=10 | **0.792 ± 0.014** | 1,167 | 1.9% | 3.8 | 9 of 245 | 4.2% | 0.9998 | 0.994 |
| images-relisted/l2/unseen/k=50 | **0.780 ± 0.011** | 1,167 | 1.9% | 3.8 | 10 of 245 | 4.6% | 0.9998 | 0.978 |
| images-relisted/l2/copies/k=10 | 0.993 ± 0.002 | 869 | 1.4% | 3.1 | 1 of 245 | 0.4% | 0.9964 | 0.994 |
| images-relisted/l2/copies/k=50 | 0.977 ± 0.004 | 869 | 1.4% | 3.1 | 2 of 245 | 0.9% | 1.0000 | 0.983 |
| images-relisted/l2/copies/k=200 | **0.778 ± 0.007** | 869 | 1.4% | 3.1 | 10 of 245 | 4.6% | 0.9999 | 0.796 |
| images-relisted/l2/unseen/half-of-categories/k=50 | **0.898 ± 0.008** | 2,175 | 7.5% | 38.0 | 83 of 245 | 35.7% | 0.9996 | 0.981 |
| images-relisted/cosine/unseen/k=10 | **0.821 ± 0.013** | 1,199 | 2.0% | 3.9 | 8 of 245 | 3.7% | 0.9996 | 0.995 |
| images-relisted/cosine/unseen/k=50 | **0.800 ± 0.010** | 1,199 | 2.0% | 3.9 | 9 of 245 | 4.2% | 0.9998 | 0.980 |
| images-relisted/cosine/copies/k=10 | 0.996 ± 0.001 | 883 | 1.5% | 3.1 | 2 of 245 | 0.9% | 0.9976 | 0.992 |
| images-relisted/cosine/copies/k=50 | 0.981 ± 0.003 | 883 | 1.5% | 3.1 | 2 of 245 | 0.9% | 0.9999 | 0.983 |
| images-relisted/cosine/copies/k=200 | **0.799 ± 0.007** | 883 | 1.5% | 3.1 | 10 of 245 | 4.6% | 1.0000 | 0.802 |
| images-relisted/cosine/unseen/half-of-categories/k=50 | **0.907 ± 0.007** | 2,144 | 7.4% | 37.5 | 83 of 245 | 36.3% | 0.9997 | 0.986 |
| images-relisted/dot/unseen/k=10 | 0.975 ± 0.002 | 7,887 | 13.1% | 44.0 | 22 of 245 | 5.9% | 1.0000 | 0.979 |
| images-relisted/dot/unseen/k=50 | 0.964 ± 0.001 | 7,887 | 13.1% | 44.0 | 34 of 245 | 9.7% | 0.9999 | 0.962 |
| images-relisted/dot/copies/k=10 | 0.976 ± 0.002 | 7,472 | 12.5% | 42.5 | 23 of 245 | 6.2% | 1.0000 | 0.980 |
| images-relisted/dot/copies/k=50 | 0.963 ± 0.001 | 7,472 | 12.5% | 42.5 | 36 of 245 | 10.3% | 0.9998 | 0.962 |
| images-relisted/dot/copies/k=200 | **0.945 ± 0.001** | 7,472 | 12.5% | 42.5 | 47 of 245 | 13.9% | 0.9999 | 0.946 |
| images-relisted/dot/unseen/half-of-categories/k=50 | 0.992 ± 0.001 | 18,525 | 63.8% | 150.8 | 63 of 245 | 20.4% | 0.9999 | 0.964 |
