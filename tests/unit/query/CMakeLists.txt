throng_add_test(query throng_query)
